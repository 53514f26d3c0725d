"""What a run is. Every program of a run gets the same settings, and the checker reads them back."""

import dataclasses
import json
from pathlib import Path

KIB, MIB, GIB, TIB = 1 << 10, 1 << 20, 1 << 30, 1 << 40
DEFAULT_GRACE = 15.0


def find(folder, pattern):
    """In a run's folder, or in its machines' folders inside it. Never as deep as a mount."""
    return sorted([*Path(folder).glob(pattern), *Path(folder).glob(f"*/{pattern}")])


def option(default, meaning):
    return dataclasses.field(default=default, metadata={"help": meaning})


@dataclasses.dataclass
class Settings:
    hosts: int = option(6, "hosts in the whole cluster, named h0, h1, ...")
    seed: int = option(1, "decides the faults and the clients' choices")
    seconds: float = option(60.0, "how long the load runs")
    calm: float = option(15.0, "seconds without new faults at the end of the load")
    fault_gap: float = option(3.0, "mean seconds between faults; 0 for none")
    kinds: str = option("", "the kinds of random fault, with commas between; all if none is named")
    pace: float = option(0.005, "mean seconds that a client thread rests between requests")
    bursts: int = option(0, "moments at which five hosts in six grow at once")
    exports: int = option(0, "guests on each host that use vhost-user-blk")
    file_exports: int = option(0, "1 has most images opened through file exports")
    overwriters: int = option(0, "hosts that overwrite one place; as many others wait to take it")
    migrating_guests: int = option(0, "of each kind, and as many unaligned writers, on one machine")
    shared_images: int = option(0, "each that are handed off, shared read-only, and streamed")
    resumed_guests: int = option(0, "guests on each host that are resumed, in a run on one machine")
    small_files: int = option(0, "1 adds work on small files and names, in a run on one machine")
    snapshots: int = option(0, "guests that are snapshotted and rolled back, in a run on one machine")
    compound_faults: int = option(0, "long, wide or aimed faults, besides the random ones")
    keepers: int = option(0, "1 if a kill spares the keeper, so that open files carry over")
    workers: int = option(0, "worker threads of each daemon; 0 leaves that to the daemon")
    eager: int = option(0, "hosts whose workers serve every guest, busy or not")
    busy_hosts: int = option(0, "hosts with a guest on each front end that is busy enough for workers")
    cap: int = option(0, "requests a second to which half of the multi-host images are held")
    growth_gib: int = option(0, "how much of its size the LUN gains only during the load")
    size_gib: int = option(16, "size of the LUN")
    fill: float = option(0.0, "share of the volume to take up before the load starts")
    region_size: str = option("64M", "passed to atsfs format")
    stale_window: float = option(5.0, "seconds, for both deadlines; 0 means the default grace")
    long_window: float = option(0.0, "a longer stale window, which leaves the above as the grace")
    paths: int = option(1, "portals of the array, in a run on one machine")
    cache: str = option("volatile", "the array's write cache: volatile or protected")
    keys: int = option(0, "how many registrations the array has room for, if they are few")
    array_profile: str = option("random", "the array's quirks: random (by the seed), none or all")
    latency: str = option("200us", "the array's time for a command")
    format_arguments: str = option("", "more arguments for atsfs format")
    time_server: str = option("", "ADDRESS:PORT of the time server, for a run on several machines")
    begin: float = option(0.0, "when the load starts, in the time server's Unix time")

    @property
    def names(self):
        return [f"h{index}" for index in range(self.hosts)]

    @property
    def end(self):
        return self.begin + self.seconds

    @property
    def window(self):
        """The grace. Every limit derives from it, but the one for a host that nobody needs."""
        return self.stale_window or DEFAULT_GRACE

    @property
    def last_deadline(self):
        return self.long_window or self.window

    @property
    def reclaim_deadline(self):
        """P5."""
        return self.window + 60

    @property
    def hosts_with_workers(self):
        """Those whose workers must be seen to serve requests."""
        return self.names[: max(self.eager, self.busy_hosts)]

    @property
    def has_exports(self):
        """On sockets."""
        resumed = self.resumed_guests and not self.file_exports
        multi_host = self.migrating_guests or self.shared_images or resumed
        return bool(self.exports or self.busy_hosts or multi_host)

    def mount_options(self, host):
        number = ["--workers", self.workers] if self.workers else []
        if self.keys:  # as `status` tells an operator to; the rest is for commands, and a leaver's key
            number += ["--sessions", max(1, (self.keys - 3) // self.hosts)]
        return number + ["--eager-workers"] * (host in self.names[: self.eager])

    @property
    def pools(self):
        """The directories that hold the images. All hosts use all of them."""
        return [f"pool{index}" for index in range(max(2, self.hosts // 4))]

    @property
    def contested(self):
        """The directory of each Overwriter's image."""
        return [f"contested{index}" for index in range(self.overwriters)]

    def save(self, folder):
        Path(folder, "settings.json").write_text(json.dumps(dataclasses.asdict(self), indent=1))

    @classmethod
    def load(cls, folder):
        return cls(**json.loads(find(folder, "settings.json")[0].read_text()))

    @classmethod
    def add_options(cls, parser):
        for field in dataclasses.fields(cls):
            parser.add_argument(
                "--" + field.name.replace("_", "-"),
                type=field.type,
                default=field.default,
                help=field.metadata["help"] + " (%(default)s)",
            )

    @classmethod
    def from_options(cls, options):
        return cls(
            **{field.name: getattr(options, field.name) for field in dataclasses.fields(cls)}
        )
