"""A journey of QEMU by itself, with an operator who does only what docs/guests.md says."""

import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from guest import GuestError, QmpError
from journeys import Journey
from machines import ALL_RIGHT, IO_ERROR, WRONG_DATA, load_writes
from processes import wait_until

PATIENCE_SECONDS = 120


class BareJourney(Journey):
    def __init__(self, fleet, disk, seed):
        super().__init__(fleet.lab, seed)
        self.fleet, self.disk = fleet, disk
        self.guest = self.left_over = self.destination = self.excused = self.last_source = None
        self.sleeper = None  # a stale guest that is left alone until the rightful one has ended
        self.hosts_of_stale_guests = set()
        self.pool, self.tasks = ThreadPoolExecutor(32), []

    @property
    def host(self):
        return self.guest.host

    def run(self, migrations):
        has_ended = threading.Event()

        def keep_resuming(host):
            """Stale guests too."""
            while not has_ended.wait(0.5):
                self.lab.atsfs("resume", host.mount, check=False)

        with self.pool:
            for host in self.lab.hosts:
                self.pool.submit(keep_resuming, host)
            try:
                super().run(migrations)
            finally:
                has_ended.set()

    def boot(self, host):
        return self.fleet.wake(host, self.disk, export_options=["--hold"])

    def start(self):
        self.fleet.create_image(self.disk)
        self.guest = self.boot(self.lab.hosts[0])
        self.guest.send("numbered-blocks run /dev/vda &")
        self.settle()

    def end(self, machine):
        machine.kill()
        if self.disk.way == "vhost":
            self.lab.atsfs("unexport", machine.host.mount, "--socket", machine.socket, check=False)

    def copy(self, source, target):
        """Returns whether the target has all of the guest."""
        target.set_capabilities("late-block-activate")
        self.destination = target.host
        source.begin_migration(target)
        if source.wait_for_migration("completed", "failed")["status"] == "failed":
            return False
        target.wait_for_migration("completed")
        return True

    def is_copying_to(self, host):
        return self.destination is host

    def migrate(self, host):
        """Returns why it failed, if it did. Some are called off after the switchover."""
        source, image = self.guest, host.mount / "disk"
        self.last_source = source
        is_called_off = self.tally["attempts"] % 9 == 3
        loses_power = self.tally["attempts"] % 16 == 5  # the side that does not go on
        paused = ["-S"] * (is_called_off or loses_power or self.random.random() < 0.5)
        with contextlib.ExitStack() as undo:
            undo.callback(self.lab.atsfs, "handoff", image, "--cancel", check=False)
            try:
                if "locking=off" in self.disk.options:
                    self.name_source(source, image)
                target = self.fleet.target(host, self.disk, arguments=paused, export_options=["--hold"])
                undo.callback(self.end, target)
                target.status()
            except (RuntimeError, GuestError) as error:
                return str(error)
            if not self.copy(source, target):
                return str(source.qmp("query-migrate"))
            undo.pop_all()
        self.guest, other = (source, target) if is_called_off else (target, source)
        if is_called_off:
            self.note("called off")
            self.lab.atsfs("handoff", image, "--cancel", check=False)
        if loses_power:
            self.cut_power(other)
        elif is_called_off or self.random.random() < 0.5:
            self.left_over = other
        else:
            self.end(other)  # so a refusal kills the guest
        self.wait_for_progress()
        return ""

    def name_source(self, source, image):
        try:
            self.lab.atsfs("handoff", image, "--here", "--from", source.host.name)
        except RuntimeError as error:
            if "has two guests" not in str(error) or source.host not in self.hosts_of_stale_guests:
                raise
            ticket = self.lab.atsfs("ticket", source.host.mount / "disk", "--process", source.process.pid)
            self.lab.atsfs("handoff", image, "--here", "--ticket", ticket.stdout.strip())

    def cut_power(self, machine):
        """Of its host, which stays away until the guest has gone on without it."""
        self.wait_for_stale_guests()
        self.note("faults: power", machine.host.name)
        if self.sleeper and self.sleeper.host is machine.host:
            self.wake_sleeper()
        machine.host.kill()
        machine.kill()
        self.wait_for_progress()
        machine.host.start()
        self.end(machine)

    def tend(self, condition, what):
        """Gives the rightful guest `cont` whenever it has stopped."""
        def look():
            assert not self.guest.said(IO_ERROR) and not self.guest.said(WRONG_DATA), "the guest is lost"
            if self.guest.status() != "running":
                try:
                    self.guest.qmp("cont")
                except QmpError as error:
                    self.remedy(str(error))
            return condition()
        wait_until(look, what, PATIENCE_SECONDS)

    def remedy(self, complaint):
        """What the manual says of a guest that cannot take its disk. It is still paused."""
        process = self.guest.process.pid
        if "Failed to get" in complaint and self.sleeper and self.sleeper.host is self.host:
            self.note("waits for the end of a stale QEMU on the same host", complaint)
            self.wake_sleeper()
        elif f"--unchecked --process {process}'" in self.host.log_text() and self.excused is not self.guest:
            assert not self.is_calm, "a rightful guest was refused with no fault"
            left_unheard = f"process {self.last_source.process.pid} has left before this host could rejoin"
            assert left_unheard in self.last_source.host.log_text(), "a rightful guest was refused, and not by D43"
            self.note("rightful guests refused until the logged command", complaint)
            word = ["--here", "--unchecked", "--process", process]
            if self.lab.atsfs("handoff", self.host.mount / "disk", *word, check=False).returncode == 0:
                self.excused = self.guest

    def wake_sleeper(self):
        stale, self.sleeper = self.sleeper, None
        self.urge(stale, 0)

    def wait_for_progress(self):
        lines = len(self.guest.console)
        self.tend(lambda: len(self.guest.console) > lines + 1 and min(self.guest.synced()), "a report")
        goals = [number + 8 for number in self.guest.synced()]
        self.tend(lambda: all(map(int.__ge__, self.guest.synced(), goals)), "the rightful guest to write")

    def settle(self):
        """Whatever is left over is stale once the guest has written."""
        self.wait_for_progress()
        stale, self.left_over, self.destination = self.left_over, None, None
        if stale:
            self.hosts_of_stale_guests.add(stale.host)
        if stale and not self.sleeper:
            self.sleeper = stale
        elif stale:
            self.tasks.append(self.pool.submit(self.urge, stale, self.random.uniform(0, 3 * self.copy_seconds)))

    def urge(self, stale, delay):
        """Beside the next migrations, so at times the image is free. QEMU may abort at a refusal."""
        time.sleep(delay)
        self.note("stale guests told to go on", f"{stale.process.pid} on {stale.host.name}")
        with contextlib.suppress(GuestError):
            for _ in range(10):
                with contextlib.suppress(QmpError):
                    stale.qmp("cont")
                time.sleep(0.1)
        self.end(stale)
        assert not stale.said(WRONG_DATA), "a stale guest has read what its successor wrote"

    def moved_on(self, stale):
        """The QEMU that has its memory after a migration for which nobody has vouched."""
        target = self.fleet.target(self.other_host(), self.disk, arguments=["-S"], export_options=["--hold"])
        self.note("stale guests migrated", f"{target.process.pid} on {target.host.name}")
        with contextlib.suppress(GuestError):
            if self.copy(stale, target):
                stale, target = target, stale
        self.end(target)
        return stale

    def fail_over(self, host):
        """The old guest's synced blocks must be there. Its host comes back, with it."""
        self.wait_for_stale_guests()
        old = self.guest
        with self.silenced(old.host, by_the_array=self.random.random() < 0.5):
            self.evict(old.host)
            self.guest = self.boot(host)
            synced = " ".join(map(str, old.synced()))
            self.guest.send(f"numbered-blocks verify /dev/vda {synced} && blkdiscard /dev/vda; echo status $?.")
            self.tend(lambda: self.guest.said("status 0."), "the check of the old guest's blocks")
        self.guest.console.clear()
        self.guest.send("numbered-blocks run /dev/vda &")
        self.wait_for_progress()
        self.wait_for_rejoin(old.host)
        self.left_over = self.moved_on(old)
        self.settle()

    def wait_for_stale_guests(self):
        while self.tasks:
            self.tasks.pop().result()

    def finish(self):
        self.wait_for_stale_guests()
        self.guest.send("kill $!")
        self.tend(lambda: self.guest.said(ALL_RIGHT), "the load's last check")
        self.guest.qmp("stop")
        self.end(self.guest)
        if self.sleeper:
            self.lab.wait_for_release("disk")
            writes = load_writes(self.lab)
            self.wake_sleeper()
            assert len(load_writes(self.lab)) == len(writes), "a stale guest has written the free image"
        if self.disk.format == "qcow2":  # 3 is for the clusters that a takeover has leaked
            check = ["qemu-img", "check", "-qU", self.host.mount / "disk"]
            done = subprocess.run(check, capture_output=True, check=False)
            assert done.returncode in (0, 3), done.stderr
