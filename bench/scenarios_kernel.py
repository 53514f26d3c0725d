"""A multipath device in one emulated host, beside O_DIRECT and io_uring on the map itself.

Emulation makes every instruction slow, the kernel's too, so the rates say what each way costs in
CPU time. They say little about latency. No guest gets fast enough to count as busy, so the workers
are told to take them all. Each subject has a host and an array of its own.
"""

import os
import tempfile
from contextlib import ExitStack
from pathlib import Path

from contest import OURS, WrongAnswer
from crowd import Traffic
from kernel_host import MAP, KernelHost, Load
from lab import Lab
from subjects import MIB, in_parallel

CPUS, GUESTS, WORKING_BLOCKS = 4, 2, 16
SIZES = {  # each guest's depth, and the plan of its image
    "4k": (32, {"pages_per_working_block": 16}),
    "1m": (4, {"pages_per_working_block": 1, "working_page_bytes": MIB}),
}
KINDS = ("reads", "overwrites")


class EmulatedSubject(ExitStack):
    def __init__(self, contest, name, way):
        super().__init__()
        self.contest, self.name, self.way, self.loads = contest, name, way, {}

    def start(self):
        """On the thread that outlives it, as a Guest must be."""
        options = self.contest.options
        directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir=options.scratch)))
        programs = options.older_programs.get(self.name, options.programs)
        self.lab = Lab(directory, hosts=0, size="16G", latency=self.contest.latency, cache="protected",
                       san_options={"portals": 2, "audit": "off"}, bin_directory=programs, grace="60s")
        self.enter_context(self.lab)
        self.host = KernelHost(directory, programs, [options.programs / "atsfs-load"], way=self.way,
                               cpus=CPUS, memory_mib=1536, adapters=self.lab.san.urls)
        self.enter_context(self.host.guest)

    def prepare(self):
        self.host.guest.wait_until_ready()
        self.host.wait_until("[ -e /dev/sda -a -e /dev/sdb ]")
        self.host.make_map()
        if self.name == "direct":  # the array admits only those who have a key
            for number, disk in enumerate(self.host.disks, 1):
                self.host.run(f"until sg_persist -n --out --register-ignore --param-sark={number} "
                              f"/dev/{disk}; do sleep 0.2; done")
        elif not self.host.start(options=f"--workers {GUESTS} --eager-workers"):
            raise RuntimeError(self.host.log())
        for size, (_, plan) in SIZES.items():
            self.loads[size] = []
            for _ in range(GUESTS):
                number = 1 + sum(map(len, self.loads.values()))
                image = {"id": number, "working_blocks": WORKING_BLOCKS, **plan, **self._offer(number)}
                front_end = "file" if self.name == "direct" else self.contest.front_end
                self.loads[size].append(Load(self.host, front_end, [image]))

    def _offer(self, number):
        if self.name == "direct":
            return {"address": MAP, "start": number * 1024 * MIB}
        self.host.run(f"truncate -s 1G /mnt/{number}")
        if self.contest.front_end == "fuse":
            return {"address": f"/mnt/{number}"}
        self.host.run(f"atsfs export /mnt/{number} --socket /tmp/{number}.socket")
        return {"address": f"/tmp/{number}.socket"}

    def _cpu_seconds(self):
        fields = Path(f"/proc/{self.host.guest.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def measure(self, size, kind, seconds):
        """The CPU time is the emulator's, which a busy machine disturbs less than the rate."""
        loads, cpu_before = self.loads[size], self._cpu_seconds()
        for load in loads:
            stream = {"images": [0], "depth": SIZES[size][0], kind: 1}
            load.begin({"busy": stream}, seconds, seed=self.contest.round)
        traffic = Traffic([load.answer()["busy"] for load in loads])
        if traffic.first_error():
            raise WrongAnswer(f"{self.contest.title}: {self.name}: {traffic.first_error()}")
        cpu_us = (self._cpu_seconds() - cpu_before) * 1e6 / traffic.latencies().answered
        return {f"{kind}_{size}": traffic.rate(), f"{kind}_{size}_cpu_us": cpu_us}


def _measure(contest, way):
    names = [name for name in ("direct", *OURS) if name in contest.options.subjects]
    seconds = contest.scaled(3, 0.2)
    with ExitStack() as stack:
        subjects = [stack.enter_context(EmulatedSubject(contest, name, way)) for name in names]
        contest.say(f"starting {', '.join(names)}")
        for subject in subjects:
            subject.start()
        in_parallel(EmulatedSubject.prepare, subjects)
        for _ in contest.rounds():
            for size in SIZES:
                for kind in KINDS:
                    for subject in contest.in_order(subjects):
                        subject.measure(size, kind, seconds / 3)  # to warm up
                        contest.record(subject, **subject.measure(size, kind, seconds))
        for subject in subjects:
            for loads in subject.loads.values():
                for load in loads:
                    load.verify()


def multipath(contest):
    """Two busy guests on a multipath device in an emulated host, whose kernel takes rings."""
    _measure(contest, "rings")


def multipath_threads(contest):
    """The same on Debian 12's kernel, where threads send every command."""
    _measure(contest, "threads")
