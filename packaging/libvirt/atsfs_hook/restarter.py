"""`atsfs vm watch`: restarts the lost domains of one volume that have <atsfs:restart/>.

Every host runs it, and recovery.py lets only one start each domain. The domains of a live host are
left to that host, since only it can tell one that has ended from one that waits for a resume.
"""

import os
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .definitions import FAILED, KEPT, MOVED, directory_on
from .domains import VIRSH, running_names
from .kept_domains import KeptDomain, domains_of, hosts_with_definitions, name_of_this_host, states_of_hosts
from .lives import Life
from .recovery import PARALLEL_STARTS, recover

# Each look starts a process. A silent host is still seen within the default grace.
POLL_SECONDS, RETRY_SECONDS = 8, 30
# A new guest takes its memory only as it runs.
MEMORY_IS_OWED_SECONDS = 300


def available_kib() -> int:
    return int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0])


class Restarter:
    def __init__(self, mountpoint: str) -> None:
        self.mountpoint, self.this_host = mountpoint, ""
        self.retry_at: dict[tuple[str, str], float] = {}  # by host and name
        self.owed_kib: dict[str, tuple[float, int]] = {}  # since when, by name
        self.next_sweep = 0.0

    def candidates(self) -> list[KeptDomain]:
        """It reads no XML while all is well, and now and then looks for starts that have failed."""
        states, now = states_of_hosts(self.mountpoint), time.monotonic()
        self.retry_at = {key: due for key, due in self.retry_at.items() if due > now}
        is_a_sweep = now >= self.next_sweep
        self.next_sweep = now + RETRY_SECONDS if is_a_sweep else self.next_sweep
        found = []
        for host in hosts_with_definitions(self.mountpoint):
            but = frozenset([*running_names(), *(name for of, name in self.retry_at if of == host)])
            if host == self.this_host or states.get(host) != "live":
                kept = domains_of(self.mountpoint, host, but=but)
            else:
                kept = domains_of(self.mountpoint, host, (FAILED,), but) if is_a_sweep else []
            found += [each for each in kept if each.asks_for_a_restart() and not each.is_on_a_copy()]
        return sorted(found, key=KeptDomain.priority)

    def restart(self, kept: KeptDomain) -> None:
        now, kib = time.monotonic(), int(kept.domain.findtext("memory") or 0)
        self.owed_kib[kept.name] = now, kib
        owed = sum(each for since, each in list(self.owed_kib.values()) if now < since + MEMORY_IS_OWED_SECONDS)
        state, detail = recover(kept) if owed <= available_kib() else ("failed", "this host lacks the memory")
        if state != "started":
            self.owed_kib.pop(kept.name, None)
        if state in ("failed", "stopped"):
            self.retry_at[kept.host, kept.name] = time.monotonic() + RETRY_SECONDS
        if state in ("failed", "started"):
            print(": ".join(filter(None, [f"{kept.name} of {kept.host}", state, detail])), flush=True)

    def forget_moved_domains(self) -> None:
        life = Life(self.mountpoint, self.this_host)
        for kept in domains_of(self.mountpoint, self.this_host, (MOVED,), frozenset(running_names())):
            if kept.is_on_a_copy():
                continue
            uuid = kept.domain.findtext("uuid", "")
            if kept.asks_for_a_restart():
                subprocess.run([*VIRSH, "undefine", "--keep-nvram", "--keep-tpm", "--managed-save",
                                "--snapshots-metadata", "--checkpoints-metadata", uuid], capture_output=True)
            if uuid not in subprocess.check_output([*VIRSH, "list", "--all", "--uuid"], text=True):
                with directory_on(self.mountpoint) as directory:
                    life.remove(kept.path(directory, kind=KEPT))
                    life.remove(kept.path(directory))
                print(f"{kept.name} has gone to another host, and is no longer defined here", flush=True)

    def look(self) -> None:
        self.this_host = self.this_host or name_of_this_host(self.mountpoint)
        if domains := self.candidates():
            subprocess.run([*VIRSH, "uri"], capture_output=True, check=True)  # or a claim would be wasted
            with ThreadPoolExecutor(PARALLEL_STARTS) as threads:
                list(threads.map(self.restart, domains))
        self.forget_moved_domains()


def watch(place: str, _form: str) -> int:
    """`place` is a mountpoint, or a volume's file of settings."""
    mountpoint = tomllib.loads(Path(place).read_text("utf-8-sig"))["mountpoint"] if os.path.isfile(place) else place
    restarter, last_trouble = Restarter(os.path.realpath(mountpoint)), ""
    while True:
        try:
            restarter.look()
            last_trouble = ""
        except (OSError, subprocess.CalledProcessError) as error:
            if str(error) != last_trouble:
                print("no domain can be restarted for now:", last_trouble := str(error), flush=True)
        time.sleep(POLL_SECONDS)
