"""The things that are compared. Each has hosts, images on them, and guests that use the images.

atsfs reserves its LUN, which would shut the others out, so each subject gets an array of its own:
the same program with the same settings. Only one is under load at a time.
"""

import math
import os
import re
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from crowd import Crowd
from lab import Lab
from processor_time import Processes
from san import San
from storage_daemon import StorageDaemon

MIB = 1 << 20
LARGEST_IMAGE = "image-0000.raw"  # fully mapped by atsfs-age
TEMPLATE = f"{LARGEST_IMAGE}@template"
SPARE_IMAGES = 126
FRESH_MARGIN = 30
IMAGES_PER_DAEMON = {"fuse": 32, "file": 32, "vhost": 63}  # of QEMU's, in the fleet
WHOLE_BLOCKS = {"pages_per_working_block": 1, "working_page_bytes": MIB}  # for Setting.peculiar


@dataclass(frozen=True)
class Setting:
    """What a scenario asks of every subject."""

    front_end: str  # fuse (the mount), file (an export as a file) or vhost
    latency: str
    hosts: int = 1
    images: int = 1  # on each host
    working_blocks: int = 4  # in each image
    pages_per_working_block: int = 8
    fresh_blocks: int = 0  # in a host's first image; the nth gets 1/n, as it does of the traffic
    peculiar: dict = field(default_factory=dict)  # by host: changes to its images' plans
    daemons: int | None = None  # atsfs only: the guests of any further "hosts" are on the first
    cold_maps: bool = False  # atsfs only: whenever guests start, their images are new to the host
    allocated: bool = False  # atsfs only: the fresh blocks are no holes
    cloned: bool = False  # atsfs only: whenever guests start, they get new clones of a full template
    sequential: bool = False
    percent_full: int = 0  # atsfs only: the volume is aged, and the images are among its old ones
    grace: str = "15s"
    cache: str = "protected"
    array_options: dict = field(default_factory=dict)
    sessions: int | None = None  # atsfs only: of each host, if not as many as by default
    has_reserve: bool = True  # atsfs only
    reserve_seconds: float = 600  # atsfs only: the longest wait for it to fill
    size: str | None = None  # atsfs only: of the LUN, if not the usual

    @property
    def image_bytes(self):
        return (self.working_blocks + self.fresh_blocks) * MIB

    def fresh_blocks_of(self, index):
        return min(self.fresh_blocks, self.fresh_blocks // (index + 1) + FRESH_MARGIN)


def image_name(number):
    return f"image-{number + 1:04}.raw"


def in_parallel(work, items, threads=64):
    with ThreadPoolExecutor(max_workers=threads) as pool:
        return list(pool.map(work, items))


def wait_for_reserve(hosts, seconds=600):
    """Until none of them is filling it, for so long at most."""
    end = time.monotonic() + seconds
    while time.monotonic() < end and any(host.counters().get("filling_reserve") for host in hosts):
        time.sleep(0.25)


class Subject(ExitStack):
    def __init__(self, name, directory, setting, options):
        super().__init__()
        self.name, self.directory, self.setting, self.options = name, directory, setting, options
        self.front_end, self.url = setting.front_end, ""
        self.array: San
        self.crowd = Crowd(options.programs / "atsfs-load")
        self.openings = 0

    def start(self):
        self.directory.mkdir()
        self.start_hosts()
        self.enter_context(self.crowd)
        self.start_guests(range(self.setting.hosts))

    def start_guests(self, hosts):
        self.openings += 1
        self.crowd.open(dict(zip(hosts, in_parallel(self._guests_plan, hosts))))

    def pin(self):
        """Gives the array, the server and the guest of one host two cores each, of their own."""
        cores = sorted(os.sched_getaffinity(0))
        for index, pid in enumerate([self.crowd.processes[0].pid, *self.array_and_server()]):
            for thread in os.listdir(f"/proc/{pid}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores[2 * index : 2 * index + 2] or cores)

    def counters(self, hosts):
        """Sums over the servers on `hosts`."""
        total, processes = Counter(), Processes()
        for host in set(map(self.server_of, hosts)):
            total.update(self.counters_of(host))
            if servers := self.server_pids(host):
                total["cpu_seconds"] += processes.cpu_seconds(servers)
        return total

    def commands(self):
        """How many the array has been sent, by host."""
        return Counter(
            {
                host: sum(each["commands"] for each in operations.values())
                for host, operations in self.array.counters().items()
            }
        )

    def idle_percent(self, host, seconds):
        """Of a core, that its server takes over the next seconds."""
        started, before = time.monotonic(), self.counters([host])["cpu_seconds"]
        time.sleep(seconds)
        return 100 * (self.counters([host])["cpu_seconds"] - before) / (time.monotonic() - started)

    def rest(self):
        """Until it has nothing left to do in the background."""

    def server_of(self, host):
        return host

    def server_pids(self, host: int) -> list[int]:
        return []

    def counters_of(self, host):
        return {}

    def _guests_plan(self, host):
        images = []
        for index in range(self.setting.images):
            number = host * self.setting.images + index
            images.append(
                {
                    "id": self.openings << 32 | number,
                    "working_blocks": self.setting.working_blocks,
                    "pages_per_working_block": self.setting.pages_per_working_block,
                    "fresh_blocks": self.setting.fresh_blocks_of(index),
                    "sequential": self.setting.sequential,
                    "switch_cache_on": self.options.write_cache,
                    **self.setting.peculiar.get(host, {}),
                    **self.provide_image(host, number),
                }
            )
        return {"front_end": self.front_end, "url": self.url, "host": f"h{host}", "images": images}


class Direct(Subject):
    """The guests' requests go straight to the LUN, on one session for each host."""

    def start_hosts(self):
        self.front_end = "direct"
        self.start_array()

    def start_array(self):
        array = San(
            self.directory / "san",
            size=self.options.size,
            latency=self.setting.latency,
            cache=self.setting.cache,
            audit="off",
            polls=True,
            **self.setting.array_options,
        )
        self.array = self.enter_context(array)
        self.url = array.url

    def array_and_server(self):
        return [self.array.pid]

    def provide_image(self, host, number):
        return {"start": number * self.setting.image_bytes}


class Thick(Direct):
    """qemu-storage-daemon serves a raw slice of the LUN, as it would a logical volume.

    Each image has a daemon, as it would have a QEMU. No array allows thousands of sessions, so in
    the fleet they share. journal/benchmark.md has the settings that were tried.
    """

    add_node = staticmethod(StorageDaemon.add_thick)

    def start_hosts(self):
        self.start_array()
        self.daemons = [[] for _ in range(self.setting.hosts)]
        self.callback(lambda: in_parallel(StorageDaemon.stop, sum(self.daemons, [])))

    def array_and_server(self):
        return [self.array.pid, self.daemons[0][0].process.pid]

    def server_pids(self, host: int) -> list[int]:
        return [each.process.pid for each in self.daemons[host]]

    def provide_image(self, host, number):
        daemons, index = self.daemons[host], number % self.setting.images
        most = IMAGES_PER_DAEMON[self.front_end]
        sharing = most if self.setting.images > most else 1
        count = math.ceil(self.setting.images / sharing)
        place, turn = divmod(index, count)  # dealt in turn, so that busy images do not share
        if place == 0:
            io_thread = self.front_end == "vhost" and sharing == 1
            daemons.append(StorageDaemon(io_thread, self.setting.cache))
            daemons[turn].log_in(self.url, f"h{host}:{turn}")
            size = sharing * self.setting.image_bytes
            self.add_node(daemons[turn], (host * count + turn) * size, size)
        # FUSE exports cannot share a session, so those images share a file.
        path = self.directory / f"{host}-{index if self.front_end == 'vhost' else turn}"
        if not path.exists():
            queues = self.setting.peculiar.get(host, {}).get("queues", 1)
            daemons[turn].export(self.front_end, path, queues)
        return {
            "address": str(path),
            "start": place * self.setting.image_bytes,
            "switch_cache_on": self.options.write_cache or self.setting.cache == "volatile",
        }


class Qcow2(Thick):
    add_node = staticmethod(StorageDaemon.add_qcow2)


class StockQcow2(Thick):
    """qcow2 as qemu-img creates it by default."""

    add_node = staticmethod(partial(StorageDaemon.add_qcow2, tuning={}))


class Overlay(Thick):
    add_node = staticmethod(StorageDaemon.add_overlay)

    def provide_image(self, host: int, number: int) -> dict[str, object]:
        """Without a flush it would never write its tables, and no write would be durable."""
        return super().provide_image(host, number) | {"switch_cache_on": True}


class Atsfs(Subject):
    """Under the names "baseline" and "previous", it runs the programs of an earlier commit."""

    def start_hosts(self):
        setting, options = self.setting, self.options
        self.programs = options.older_programs.get(self.name, options.programs)
        usage = subprocess.check_output([self.programs / "atsfs", "format", "--help"], text=True)
        self.callback(self.unmount_files)
        deadline = "grace" if "--grace" in usage else "stale_window"  # atsfs 0.1 had only one
        sessions = setting.sessions or options.sessions
        self.lab = self.enter_context(
            Lab(
                self.directory,
                setting.daemons or setting.hosts,
                setting.size or options.size,
                latency=setting.latency,
                cache=setting.cache,
                format_options=options.format_option,
                mount_options=options.mount_option + ([] if setting.has_reserve else ["--zero-ahead=0"]),
                san_options={"audit": "off", "polls": True, **setting.array_options},
                bin_directory=self.programs,
                sessions=None if self.name in options.older_programs else sessions,
                before_mount=self.age if setting.percent_full else None,
                **{deadline: setting.grace},
            )
        )
        self.array = self.lab.san
        if setting.cloned:
            self.lab.atsfs("snapshot", "create", self.path(TEMPLATE, 0))

    def unmount_files(self, host=r"\d+"):
        """The exports of a host that was killed, or of all."""
        mounts = Path("/proc/self/mounts").read_text()
        if files := re.findall(rf" ({re.escape(str(self.directory))}/{host}-\S+) ", mounts):
            subprocess.run(["umount", "--lazy", "--no-canonicalize", *files], check=True)

    def age(self, lab):
        images = (50 if self.options.quick else 6000) + SPARE_IMAGES
        subprocess.run(
            [
                self.programs / "atsfs-age",  # which knows that version's format
                lab.url,
                f"--images={images}",
                f"--fill={self.setting.percent_full}",
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def array_and_server(self):
        return [self.lab.san.pid, self.host(0).pid]

    def server_of(self, host):
        return host if host < len(self.lab.hosts) else 0

    def host(self, number):
        return self.lab.hosts[self.server_of(number)]

    def server_pids(self, host: int) -> list[int]:
        return [self.host(host).pid]

    def counters_of(self, host):
        return self.host(host).counters()

    def rest(self):
        wait_for_reserve([host for host in self.lab.hosts if host.is_running()], self.setting.reserve_seconds)

    def path(self, image, host):
        return self.host(host).mount / image

    def lengthen(self, image, host, extra_bytes):
        with open(self.path(image, host), "ab") as file:
            file.truncate(os.fstat(file.fileno()).st_size + extra_bytes)

    def clone(self, image: str, host: int, snapshot: str = TEMPLATE) -> str:
        self.lab.atsfs("clone", self.path(snapshot, host), self.path(image, host))
        return image

    def offer(self, image, host):
        """Returns the address at which a guest on `host` finds the image."""
        path = self.path(image, host)
        if self.front_end == "fuse":
            return str(path)
        address = str(self.directory / f"{host}-{image}")
        if self.front_end == "file":
            if not os.path.ismount(address):
                self.lab.atsfs("export", path, "--file", address)
            return address
        self.host(host).call(  # as `atsfs export` does, without 6,000 processes
            "export",
            inode=path.stat().st_ino,
            image=str(path),
            socket=address,
            read_only=False,
            wait_nanoseconds=60 * 10**9,
        )
        return address

    def provide_image(self, host, number):
        if self.setting.cold_maps:
            return self.provide_cold_image(host, number)
        if self.setting.cloned:
            return {"address": self.offer(self.clone(f"clone-{self.openings}-{number}", host), host)}
        image = image_name(number)
        self.lengthen(image, host, self.setting.image_bytes)  # in case its holes are too few
        if self.setting.allocated:
            with open(self.path(image, host), "r+b") as file:
                os.posix_fallocate(file.fileno(), 0, self.setting.image_bytes)
            return {"address": self.offer(image, host)}
        return {"address": self.offer(image, host), "holes_of": str(self.path(image, host))}

    def provide_cold_image(self, host, number):
        """Another host finds holes all over it, so that its own host has read none of its map."""
        setting, scout = self.setting, (host + 1) % self.setting.hosts
        image = image_name((self.openings - 1) * setting.hosts * setting.images + number)
        self.lengthen(image, scout, setting.image_bytes)
        wanted = setting.fresh_blocks_of(number % setting.images) // self.options.rounds
        holes = [setting.working_blocks - 1]
        with open(self.path(image, scout), "rb", buffering=0) as file:
            old_blocks = (os.fstat(file.fileno()).st_size - setting.image_bytes) // MIB
            for index in range(wanted):
                block = max(holes[-1] + 1, index * old_blocks // wanted)
                holes.append(os.lseek(file.fileno(), block * MIB, os.SEEK_HOLE) // MIB)
        return {"address": self.offer(image, host), "fresh_at": holes[1:]}


SUBJECTS = {
    "direct": Direct,
    "thick": Thick,
    "qcow2": Qcow2,
    "stock-qcow2": StockQcow2,
    "overlay": Overlay,
    "baseline": Atsfs,
    "previous": Atsfs,
    "atsfs": Atsfs,
}
