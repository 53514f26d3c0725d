"""The three parts of a run: the array, some hosts with their clients, and the inspector.

Each needs only the settings, the LUN's URL and a folder for its records, so they can be on one
machine or on many.
"""

import collections
import contextlib
import json
import os
import shlex
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from history.checks.audit import AuditFollower
from history.clients import inspector
from history.clients.client import multi_host_users
from history.clients.mount import Mount
from history.clock import Clock
from history.faults import array_profiles
from history.faults.nemesis import ArrayNemesis, HostNemesis
from history.faults.schedule import DONE_ON_THE_HOST, EVERYONE
from history.record import Recorder
from history.settings import Settings
from lab_host import Host
from processes import program
from san import San

PULSE_SECONDS = 0.05
OVERLOAD_SECONDS = 0.2
COUNT_SECONDS = 0.5


def watch_for_overload(recorder, hosts, stopped):
    """A thread that only sleeps, and notes whenever the machine did not wake it in time."""

    def pulse():
        before = recorder.clock.now()
        while not stopped.wait(PULSE_SECONDS):
            now = recorder.clock.now()
            if now - before > OVERLOAD_SECONDS:
                recorder.event("overload", start=before, end=now, result=hosts)
            before = now

    threading.Thread(target=pulse, daemon=True).start()


def wait_at_the_gate(folder):
    """For a client: says that it is ready, and returns the settings once they have a beginning."""
    os.write(sys.stdin.fileno(), b".")
    sys.stdin.read()
    return Settings.load(folder)


def digest_options(settings):
    """An array of varied manner leaves the digests out of most sessions."""
    return ["--allow-no-digests"] * ("varied_manner" in array_profiles.draw(settings))


class Daemon(Host):
    """A host that is started again when it ends, as a service manager would do."""

    def __init__(self, name, url, folder, options):
        super().__init__(name, url, Path(folder, name), options)
        self.environment["ATSFS_ZERO_AHEAD"] = ""  # as by default
        self._turn, self._abandoned = threading.Lock(), False

    @contextlib.contextmanager
    def down(self):
        with self._turn:
            try:
                yield self
            finally:
                self.start(wait=False)

    def terminate(self):
        self.signal(signal.SIGTERM)
        self.wait_for_exit()

    def abandon(self):
        with self._turn:
            self._abandoned = True
            self.kill()

    def count_work(self, recorder, stopped):
        """Notes what its workers have served since the last look. Each process counts from zero."""
        counts = collections.Counter()
        while not stopped.wait(COUNT_SECONDS):
            with contextlib.suppress(OSError, RuntimeError, ValueError):
                process, count = self.pid, self.call("activity")["requests_on_workers"]
                if process == self.pid and count > counts[process]:
                    recorder.event("on_workers", target=self.name, result=count - counts[process])
                    counts[process] = count

    def supervise(self, recorder):
        if self._turn.acquire(blocking=False):
            if not self._abandoned and not self.is_running():
                recorder.event(
                    "exit",
                    target=self.name,
                    result={"code": self.process.returncode, "log": self.log_tail(8)},
                )
                self.start(wait=False)
            self._turn.release()


class HostMachine(contextlib.ExitStack):
    def __init__(self, settings, folder, url, names):
        super().__init__()
        self.settings, self.folder = settings, Path(folder)
        self.recorder = Recorder(folder, "machine", Clock(settings.time_server))
        terms = digest_options(settings)
        self.daemons = {
            name: Daemon(name, url, folder, settings.mount_options(name) + terms) for name in names
        }
        self.nemesis = HostNemesis(settings, self.recorder, self.daemons)
        self._clients, self._gates, self._stopped = {}, [], threading.Event()

    def mount(self):
        watch_for_overload(self.recorder, list(self.daemons), self._stopped)
        for daemon in self.daemons.values():
            self.callback(daemon.remove)
            daemon.start(wait=False)
            if daemon.name in self.settings.hosts_with_workers:
                arguments = self.recorder, self._stopped
                threading.Thread(target=daemon.count_work, args=arguments, daemon=True).start()
        self.callback(self._kill_all)
        supervisor = threading.Thread(target=self._supervise, daemon=True)
        supervisor.start()
        self.callback(supervisor.join)
        self.callback(self._stopped.set)

    def start_clients(self):
        """Returns once each is at its gate, which on a busy machine takes seconds."""
        for name, daemon in self.daemons.items():
            self._start_client(name, "client", self.folder, name, daemon.mount)
        for number in range(len(multi_host_users(self.settings))):
            self._start_client(f"user {number}", "multi_host_user", self.folder, str(number))
        for gate in self._gates:
            if not gate.recv(1):
                raise RuntimeError("a client did not start")

    def start_load(self, faults):
        self.settings.save(self.folder)
        for gate in self._gates:
            gate.close()
        self.nemesis.start(
            [
                fault
                for fault in faults
                if fault.kind in DONE_ON_THE_HOST and fault.host in self.daemons
            ]
        )

    def wait_for_load(self):
        """A client that does not end is stuck in a request, which its record shows."""
        self.recorder.clock.sleep_until(self.settings.end)
        self.nemesis.join()
        give_up = time.monotonic() + 2 * self.settings.reclaim_deadline
        for name, client in self._clients.items():
            with contextlib.suppress(subprocess.TimeoutExpired):
                if client.wait(max(0.1, give_up - time.monotonic())) != 0:
                    self.recorder.event("broken", result=f"the client of {name} failed")

    def _start_client(self, name, *arguments):
        command = [sys.executable, "-B", Path(__file__).parent, *arguments]
        gate, clients_end = socket.socketpair()
        self._gates.append(self.enter_context(gate))
        with clients_end:
            self._clients[name] = subprocess.Popen(command, stdin=clients_end)
        self.callback(self._clients[name].kill)

    def _kill_all(self):
        """At once. Clearing up takes time, in which the last hosts would fence the first."""
        for daemon in self.daemons.values():
            with contextlib.suppress(ProcessLookupError):
                if daemon.is_running():
                    os.killpg(daemon.pid, signal.SIGKILL)

    def _supervise(self):
        while not self._stopped.wait(1):
            for daemon in self.daemons.values():
                daemon.supervise(self.recorder)


class ArrayMachine(contextlib.ExitStack):
    def __init__(self, settings, folder, lun_folder, **san_options):
        super().__init__()
        self.settings, self.folder = settings, folder
        self.recorder = Recorder(folder, "array", Clock(settings.time_server))
        self.san = San(
            Path(lun_folder),
            size=f"{settings.size_gib - settings.growth_gib}G",
            latency=settings.latency,
            cache=settings.cache,
            portals=settings.paths,
            audit_at_once=True,
            arguments=os.environ.get("ATSFS_SAN_ARGUMENTS", "").split(),
            **({"max_registrations": settings.keys} if settings.keys else {}),
            **(array_profiles.draw(settings) | san_options),
        )
        self.follower = AuditFollower(Path(folder, "audit.log").resolve(), self.recorder)
        self.nemesis = ArrayNemesis(settings, self.recorder, self)

    def serve(self):
        stopped = threading.Event()
        self.callback(stopped.set)
        watch_for_overload(self.recorder, [EVERYONE], stopped)
        self.callback(self.san.kill)
        self.san.directory.mkdir(parents=True, exist_ok=True)
        link = (
            self.san.directory / "audit.log"
        )  # the log belongs with the records, which lose nothing
        link.unlink(missing_ok=True)
        link.symlink_to(self.follower.path)
        self.follower.path.touch()
        self.san.start()
        self.follower.start()
        self.callback(self.follower.finish)

    @property
    def url(self):
        return ",".join(self.san.urls)

    def start_faults(self, faults):
        if any(fault.kind == "stall_and_garble" for fault in faults):
            asked = [program("atsfs"), "inspect", self.url, "region", "0", "--json"]
            region = json.loads(subprocess.check_output(asked, stdin=subprocess.DEVNULL))["records"][0]
            self.up_to_the_journals_end = f"0+{region['sector']}"
        self.nemesis.start([fault for fault in faults if fault.kind not in DONE_ON_THE_HOST])

    @contextlib.contextmanager
    def paused(self):
        os.kill(self.san.pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.san.pid, signal.SIGCONT)


@contextlib.contextmanager
def inspection(settings, folder, url):
    recorder = Recorder(folder, inspector.NAME, Clock(settings.time_server))
    host = Host(inspector.NAME, url, Path(folder, inspector.NAME), digest_options(settings))
    try:
        host.start()
        with Mount(recorder, str(host.mount)) as mount:
            yield inspector.Inspector(settings, mount)
        host.stop()
    finally:
        host.remove()


def prepare(settings, folder, url):
    options = ["--region-size", settings.region_size] if settings.region_size else []
    options += ["--grace", f"{settings.window:g}s", "--stale-window", f"{settings.last_deadline:g}s"]
    subprocess.run(
        [program("atsfs"), "format", url, *options, *shlex.split(settings.format_arguments)],
        check=True,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    )
    with inspection(settings, folder, url) as steps:
        steps.prepare()


def inspect(settings, folder, url):
    """Checks the volume as the load left it, and again after emptying and filling it."""
    recorder = Recorder(folder, inspector.NAME, Clock(settings.time_server))

    def check_volume():
        done = subprocess.run(
            [program("atsfs"), "check", url],
            text=True,
            timeout=600,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        recorder.event(
            "volume_check", result={"exit_code": done.returncode, "output": done.stdout[-4000:]}
        )

    try:
        with inspection(settings, folder, url) as steps:
            steps.verify_everything()
            check_volume()
            steps.empty_and_fill()
    except (OSError, RuntimeError):
        recorder.event("failed_step", result=traceback.format_exc())
    check_volume()
