"""What atsfs should achieve, one row of the table each. The number comes first."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import repeat
from statistics import median

from scenarios_host import GUEST_COUNTS, QUEUES, SMALL_WORKS, THREADED_WORKS
from scenarios_neighbours import MEMORY_MIB, MEMORY_MIB_PER_WORKER, NOISES
from scenarios_reserve import Works
from scenarios_tails import CAPPED_ZEROING_RATES, SLOW_ZEROING_RATES


@dataclass(frozen=True)
class Target:
    scenario: str
    title: str
    figure: str
    # A subject, another figure of ours, or a function. The bound is then on the ratio.
    against: str | Callable = ""
    bound: float | None = None
    more_is_better: bool = False
    only_with: str = ""  # one front end, or a front end and a latency

    @property
    def against_name(self):
        return self.against.__name__ if callable(self.against) else self.against.split("_")[0]

    def is_met_by(self, value):
        return value >= self.bound if self.more_is_better else value <= self.bound


cost, rate = Target, partial(Target, more_is_better=True)


def one_queue(by_subject, figure):
    """The best that any of our versions makes of it, so that slowing one queue gains nothing."""
    single = figure.removesuffix(str(QUEUES)) + "1"
    versions = [by_subject[name] for name in ("atsfs", "previous") if name in by_subject]
    return repeat(max(median(figures[single]) for figures in versions))


def fair(by_subject, figure):
    """Twice our p99 alone, or thick's beside the same neighbour if that is higher."""
    thick = by_subject.get("thick", {}).get(figure, [0])
    return repeat(max(2 * median(by_subject["atsfs"]["alone_p99_ms"]), median(thick)))


def budget(by_subject, figure):
    workers = by_subject["atsfs"][figure.replace("memory_mib", "workers")]
    return [MEMORY_MIB + MEMORY_MIB_PER_WORKER * count for count in workers]


EXPORTS_RATES = {"reads_16": 1.4, "overwrites_16": 1.7, "first_writes_16": 1.1}  # to thick's
FIVE_KEYS_RATES = {"reads_16": 1.1, "overwrites_16": 1.3, "first_writes_16": 1}


def host_targets():
    for work in SMALL_WORKS | THREADED_WORKS:
        for guests in GUEST_COUNTS:
            title, figure = f"One host, guests: {guests}, {work.replace('_', ' ')}", f"{work}_{guests}"
            for front_end, bound in {"fuse": 0.8, "file": 1, "vhost": 1}.items():
                bound = None if work == "first_writes" else bound
                bound = EXPORTS_RATES.get(figure, bound) if front_end != "fuse" else bound
                yield rate("host", f"{title}, requests/s", figure, "thick", bound, only_with=front_end)
            if guests >= 8:
                bound = 0.8 if figure in ("reads_16", "overwrites_16") else None
                yield rate("host", f"{title}, requests/s", figure, "direct", bound, only_with="vhost")
            bounds = {"fuse": None, "file": 0.5, "vhost": 0.4} if figure == "reads_16" else {"": None}
            for front_end, bound in bounds.items():
                yield cost("host", f"{title}, CPU us for each", f"{figure}_cpu_us", "thick", bound, only_with=front_end)
    for figure, work in {"large_reads": "1 MiB reads", "growth": "sequential growth"}.items():
        title = f"One host, guests: 8, {work}, MiB/s"
        yield rate("host", title, figure, "direct", only_with="vhost")
        yield rate("host", title, figure, "thick", 0.95, only_with="vhost")
        for front_end in ("fuse", "file"):
            yield rate("host", title, figure, "thick", 1, only_with=front_end)
    for work in ("reads", "overwrites"):
        title = f"One image with {QUEUES} queues, {work}/s"
        yield rate("host", title, f"{work}_queues_{QUEUES}", one_queue, 2.5)


def multipath_targets(scenario, way, bound):
    for size, bytes_ in {"4k": "4 KiB", "1m": "1 MiB"}.items():
        for kind in ("reads", "overwrites"):
            title = f"Multipath by {way}, emulated, {bytes_} {kind}"
            yield rate(scenario, f"{title}/s", f"{kind}_{size}", "direct", bound)
            yield cost(scenario, f"{title}, CPU us for each", f"{kind}_{size}_cpu_us", "direct")


def zeroing_targets(scenario, array, paces):
    for pace in paces:
        yield cost(scenario, f"{array}: {pace} first writes/s, p99 ms", f"p99_ms_{pace}", "thick")
    yield cost(scenario, f"{array}: depth 32, p99 ms", "p99_ms_most")
    yield rate(scenario, f"{array}: depth 32, first writes/s", "rate_most")


BAD_DAYS = [
    cost("few-keys", "120 hosts with two paths: keys in use", "keys_2_paths", bound=256),
    cost("few-keys", "48 hosts with four paths: keys in use", "keys_4_paths", bound=182),
    cost("many-deaths", "32 of 120 hosts die: resets", "resets", bound=2),
    cost("many-deaths", "Until every image is writable, s", "writable_s", bound=30),
    cost("many-deaths", "The survivors' longest request, s", "longest_s", bound=5),
    cost("power-cut", "A power cut of everything: resets", "resets"),
    cost("power-cut", "Until every image is writable, s", "writable_s", bound=60),
    cost("controller", "A controller fails: resets", "resets"),
    cost("controller", "The longest request, s", "longest_s", bound=5),
    cost("restart-all", "Every daemon restarts in turn: resets", "resets", bound=0),
    cost("restart-all", "The most changes of keys for one restart", "key_changes", bound=10),
    cost("destroyed-pages", "4 KiB are destroyed, three times: errors and fences", "errors", bound=0),
    cost("status", "The first status of 15,000 images, s", "status_s", bound=1),
    cost("status", "MiB that it reads", "status_mib", bound=16),
    cost("status", "Their check, s", "check_s", bound=60),
]

TARGETS = [
    *(
        cost("storm", "The number: first write + fsync, p99 ms", "p99_ms", "thick", bound, only_with=setting)
        for setting, bound in {"vhost 200us": 0.9, "file 200us": 0.9, "fuse 200us": 0.9, "1ms": 1}.items()
    ),
    cost("storm", "The number, against the previous version", "p99_ms", "previous", 1),
    cost("storm", "The number, against the bare LUN", "p99_ms", "direct"),
    cost("storm", "Storm, the array's commands for each first write", "commands_per_write", bound=3.2),
    cost("storm", "Storm, CPU us for a request", "cpu_us", "thick", 1),
    cost("time-spent", "1,500 first writes in a row, until the last of 40 hosts ends, s", "job_last_s", "thick"),
    cost("storm", "Storm, p99.9 ms", "p999_ms", "thick", 2),
    cost("storm", "Storm, bystanders' p99 ms", "bystander_p99_ms", "thick", 1.1),
    rate("storm", "Storm, regions claimed", "claims", bound=1),
    cost("storm", "Storm, % of claims lost", "lost_percent", bound=1),
    cost("storm-99", "Storm at 99% full, p99 ms", "p99_ms", "thick"),
    rate("storm-99", "Storm at 99% full, regions claimed", "claims"),
    cost("storm-99", "Storm at 99% full, % of claims lost", "lost_percent"),
    cost("storm-busy", "The number on a half-busy host, p99 ms", "p99_ms", "thick", 1.25),
    rate("storm-busy", "Its other guests, requests/s", "served_rate", "thick"),
    cost("storm-cold", "The number with cold maps, p99 ms", "p99_ms", "thick", 1.25),
    cost("storm-unready", "The number with nothing ready, p99 ms", "p99_ms", "thick", 1.1),
    cost("storm-volatile", "The number with a volatile cache, p99 ms", "p99_ms", "thick", 1.25),
    cost("storm-no-fua", "The number with no cache and no FUA, p99 ms", "p99_ms", "thick", 1.3),
    cost("storm-failing", "The number while a host fails, p99 ms", "p99_ms", "thick", 1.25),
    cost("storm-short", "The number on an array short of commands, p99 ms", "p99_ms", "thick"),
    cost("round-trips", "Commands in series for a first write", "commands_in_series", bound=1),
    cost("round-trips", "Writes that waited for a compare-and-write", "waited", bound=0),
    *(
        rate("growth", f"First writes/s, hosts: {hosts}", f"rate_{hosts}", "thick", 0.9)
        for hosts in (1, 4, 16, 48)
    ),
    rate("one-image", "One image, reads/s", "reads", "thick", 1),
    rate("one-image", "One image, reads/s", "reads", "direct", only_with="vhost"),
    rate("one-image", "One image, overwrites/s", "overwrites", "thick", 1),
    rate("one-image", "One image, overwrites/s", "overwrites", "direct", only_with="vhost"),
    rate("one-image", "One image, first writes/s", "first_writes", "thick", 1),
    rate("one-image", "One image, first writes/s", "first_writes", "qcow2", 3),
    rate("one-image", "One image, first writes/s", "first_writes", "stock-qcow2"),
    *host_targets(),
    *(
        rate("host-five-keys", f"One host with five keys, {figure[:-3].replace('_', ' ')}/s", figure, "thick", bound)
        for figure, bound in FIVE_KEYS_RATES.items()
    ),
    rate("database", "A database at depth 1, requests/s", "database", "thick"),
    cost("idle-guests", "125 mostly idle guests, p99 ms", "p99_ms", "thick"),
    cost("idle-guests", "CPU us for each of their requests", "cpu_us", "thick"),
    *(replace(row, scenario="host-two-keys", title=f"{row.title}, two keys", bound=None) for row in host_targets()),
    *multipath_targets("multipath", "rings", 0.8),
    *multipath_targets("multipath-threads", "threads", None),
    rate("pinned", "One image, pinned, reads/s", "reads", "thick", 1),
    rate("pinned", "One image, pinned, reads/s", "reads", "direct"),
    rate("pinned", "One image, pinned, overwrites/s", "overwrites", "thick", 1),
    rate("pinned", "One image, pinned, overwrites/s", "overwrites", "direct"),
    rate("pinned", "One image, pinned, first writes/s", "first_writes", "thick", 0.9),
    rate("small-writes", "512 bytes at random, writes/s", "sector_random", "aligned_random", 0.45),
    rate("small-writes", "512 bytes in order, writes/s", "sector_log", "aligned_log", 0.9),
    rate("small-writes", "4 KiB in order from sector 63, writes/s", "misaligned_log", "aligned_log", 0.67),
    rate("small-writes", "Appends of 10 KiB, writes/s", "appends", "aligned_log", 0.67),
    cost("one-image", "CPU us for a read", "reads_cpu_us", "thick", 1),
    cost("one-image", "CPU us for an overwrite", "overwrites_cpu_us", "thick", 1),
    cost("one-image", "CPU us for a first write", "first_writes_cpu_us", "thick", 1),
    rate("sequential", "Sequential growth, MiB/s", "mib_per_s", "thick", 0.9),
    cost("fleet", "Fleet, p99 ms", "p99_ms", "thick", 1.25),
    cost("fleet", "Fleet, p99.9 ms", "p999_ms", "thick"),
    cost("fleet", "A host's peak memory, MiB", "memory_mib", bound=256),
    cost("fleet", "An idle host, % of a core", "idle_percent", bound=1),
    cost("failures", "None failed: p99 ms", "calm_p99_ms"),
    cost("failures", "1 failed: survivors' p99 ms", "p99_ms_1", "calm_p99_ms", 1.5),
    cost("failures", "8 failed: survivors' p99 ms", "p99_ms_8", "calm_p99_ms", 1.5),
    cost("failures", "1 failed: first image, s after the grace", "first_s_1", bound=1),
    cost("failures", "1 failed: all writable, s after the grace", "writable_s_1", bound=3),
    cost("failures", "8 failed: all writable, s after the grace", "writable_s_8", bound=3),
    cost("handoff", "Handoff, p99 ms", "p99_ms", bound=20),
    cost("handoff", "Handoff of 4 TiB, p99 ms", "p99_ms_4t", bound=20),
    cost("handoff", "Drain of 125 images, one at a time, s", "drain_s_1", bound=2),
    cost("handoff", "Drain of 125 images, four at a time, s", "drain_s_4", bound=2),
    cost("restart", "Longest wait of a request, with 125 images open, ms", "pause_ms", bound=500),
    cost("mount", "Mount alone, s", "mount_s", bound=2),
    cost("mount", "48 mounts at once, s", "mount_all_s", bound=2),
    cost("mount", "Full check, s", "check_s", bound=60),
    cost("neighbours", "A quiet image alone, p99 ms", "alone_p99_ms", "thick"),
    *(
        cost("neighbours", f"Beside {noise.title}, p99 ms", f"{name}_p99_ms", fair, 1)
        for name, noise in NOISES.items()
    ),
    *(
        cost("neighbours", f"Beside {noise.title}, MiB", f"{name}_memory_mib", budget, 1)
        for name, noise in NOISES.items()
    ),
    cost("footprint", "125 busy images, peak memory, MiB", "memory_mib", budget, 1),
    cost("footprint", "The same with copied guest memory, MiB", "copied_memory_mib", budget, 1),
    cost("footprint", "125 idle images, % of a core", "idle_percent", bound=1),
    cost("slow-fsync", "Beside an fsync that takes 1 s, p99 ms", "p99_ms", "alone_p99_ms"),
    cost("heartbeat", "The latest heartbeat in a flood, ms late", "delay_ms"),
    cost("silent-path", "With one path of four silent at times, p99 ms", "p99_ms", "calm_p99_ms", 2),
    *BAD_DAYS,
    *(replace(row, scenario="bad-week", figure=f"{row.scenario}_{row.figure}") for row in BAD_DAYS),
    *(
        cost("harder-target", f"All together, {phase}: quiet guests' p99 ms", f"{name}_p99_ms", "calm_p99_ms", 4)
        for name, phase in {"floods": "floods", "night": "and a night", "deaths": "and 32 deaths"}.items()
    ),
    cost("harder-target", "Until every disk is writable, s", "writable_s", bound=30),
    cost("harder-target", "Survivors that are fenced", "deaths_fences", bound=0),
    rate("harder-target", "Disks that are backed up after two minutes, %", "backed_up_percent"),
    cost("harder-target", "Backups that fail", "failed_backups", bound=0),
    cost("harder-target", "`ls -l` of other hosts' open disks, ms for each", "ls_ms_per_file"),
    cost("harder-target", "`check`, s", "check_s", bound=60),
    cost("checkpoints", "With checkpoints and wraps, p99.9 ms", "p999_ms", "thick", 2),
    rate("checkpoints", "Wraps of the journal meanwhile", "wraps", bound=1),
    cost("fleet-trim", "Every host trims: guests' p99 ms", "p99_ms", "calm_p99_ms", 2),
    rate("fleet-trim", "Every host trims: MiB freed a second", "freed_mib_per_s", bound=3641),
    cost("floods", "Beside floods of 4 KiB: quiet guests' p99 ms", "small_p99_ms", "small_calm_p99_ms", 4),
    rate("floods", "The array's use meanwhile, %", "small_array_percent", bound=70),
    cost("floods", "Beside floods of 1 MiB: quiet guests' p99 ms", "large_p99_ms", "large_calm_p99_ms", 4),
    rate("floods", "The array's use meanwhile, %", "large_array_percent", bound=70),
    cost("all-chores", "Every host does every chore: guests' p99 ms", "p99_ms", "calm_p99_ms", 4),
    cost("boot-storm", "A boot storm: reads of the template by each host", "template_reads", bound=2),
    cost("mount-storm", "240 hosts mount at once: all are up, s", "mounted_s"),
    cost("mount-storm", "Hosts that are fenced meanwhile", "fences", bound=0),
    cost("weights", "Weights of 1 and 3: error of the shares, %", "error_percent", bound=15),
    rate("lone-guest", "One busy guest on an idle array, requests/s", "rate", "previous", 0.97),
    cost("lone-guest", "Commands for each request of a quiet host", "commands_per_request", bound=1.05),
    cost("mass-delete", "1,000 images are deleted: guests' p99 ms", "p99_ms", "calm_p99_ms", 2),
    rate("mass-delete", "MiB freed a second, for 25 TiB in two hours", "freed_mib_per_s", bound=3641),
    cost("storm-snapshots", "The number just after a snapshot, p99 ms", "p99_ms", "thick", 1.25),
    cost("storm-snapshots", "The number just after a snapshot, p99 ms", "p99_ms", "overlay", 0.5),
    cost("storm-snapshots", "Blocks zeroed meanwhile", "blocks_zeroed"),
    cost("storm-clones", "The number on fresh clones, p99 ms", "p99_ms", "thick", 1.25),
    cost("storm-clones", "The number on fresh clones, p99 ms", "p99_ms", "overlay", 0.42),
    cost("clone", "A snapshot of a full 4 TiB under load, ms", "snapshot_ms", bound=100),
    cost("clone", "Its first clone, ms", "first_clone_ms", bound=100),
    cost("clone", "A later one, from another host, ms", "later_clone_ms", bound=100),
    cost("clone", "The longest request meanwhile, ms", "longest_ms", bound=5),
    cost("many-clones", "1,000 clones from 48 hosts, s", "seconds", bound=10),
    rate("clone-reads", "Reads/s of a clone's origin", "depth_1", "depth_0", 0.9),
    rate("clone-reads", "The same, 8 clones deep", "depth_8", "depth_0"),
    rate("many-snapshots", "Under 32 snapshots, reads/s", "reads", "plain_reads", 0.9),
    rate("many-snapshots", "Under 32 snapshots, overwrites/s", "overwrites", "plain_overwrites", 0.9),
    cost("night", "Snapshot, send and delete everywhere: guests' p99 ms", "p99_ms", "calm_p99_ms", 1.5),
    cost("night", "Until the space is back, s", "space_back_s", bound=120),
    cost("volume-fills", "The volume fills: the longest wait for space or ENOSPC, s", "longest_s", bound=10),
    cost("volume-fills", "Overwrites meanwhile, p99 ms", "p99_ms", "calm_p99_ms", 2),
    cost("trim", "Trim of 4 GiB with 100 blocks, ms", "ms_4g_100"),
    *(
        cost("trim", f"Trim of 4 TiB with {blocks} blocks, ms", f"ms_4t_{blocks}")
        for blocks in (0, 100, 1000)
    ),
    *(
        cost("first-use", f"Zeroing at 1 GiB/s: {title}, s", f"{work}_s", "thick", 1.1)
        for work, title in Works.TITLES.items()
    ),
    rate("first-use", "The reserve by then, GiB", "reserve_gib"),
    rate("first-use", "Random writes that it lasts for, GiB of new blocks", "lasted_gib"),
    cost("first-use", f"Past it: {Works.TITLES['scatter']}, s", "run_out_s"),
    rate("while-filling", "Beside the filler, overwrites/s", "filling_rate", "without_rate", 0.95),
    cost("while-filling", "Beside the filler, p99 ms", "filling_p99_ms", "without_p99_ms", 1.1),
    rate("while-filling", "It zeroes meanwhile, MiB/s", "filling_zeroed_mib_per_s"),
    cost("storm-refill", "Commands for each first write, during the storm", "during", bound=3.2),
    cost("storm-refill", "Commands for each first write, to refill the reserve", "refill"),
    cost("backup-night", "A night of 6,000 disks, to a directory, s", "night_s", bound=900),
    cost("backup-night", "A guest beside that night, p99 ms", "p99_ms", "calm_p99_ms", 1.5),
    cost("backup-to-volume", "A night of 6,000 disks, to another volume, s", "night_s", bound=900),
    rate("send", "A full send, MiB/s", "mib_per_s", "direct", 0.7),
    cost("send", "Sending 1,024 changed pages of 4 TiB, against 4 GiB, ms", "large_changes_ms", "small_changes_ms"),
    cost("send", "A guest beside a full send, p99 ms", "sending_p99_ms", "calm_p99_ms", 1.5),
    cost("deletion", "Bytes moved for each changed byte, to delete a snapshot", "moved_per_changed_byte", bound=10),
    cost("deletion", "The same, with packing its changes first", "moved_in_all_per_changed_byte", bound=10),
    cost("deletion", "A night of 15,000 disks that each touch 1,000 MiB, scaled, hours", "night_hours", bound=2),
    cost("deletion", "Space for each changed byte of a day-old snapshot", "space_per_changed_byte", bound=16),
    cost("large-week", "Read by `send -i` for each byte sent, on an aged 4 TiB", "read_per_byte_sent", bound=10),
    cost("large-week", "A cold read of 4 KiB there, under seven snapshots, KiB", "cold_read_kib", bound=64),
    cost("large-week", "The same, commands", "cold_read_commands", bound=3),
    cost("large-week", "`snapshot list` there, s", "list_s", bound=0.5),
    cost("large-week", "`info` there, s", "info_s", bound=0.5),
    cost("clone-streams", "Streams of eight clones with 8 MiB of changes, MiB", "streams_mib", bound=16),
    *zeroing_targets("slow-zeroing", "Zeroing takes 1 ms", SLOW_ZEROING_RATES),
    *zeroing_targets("capped-zeroing", "Zeroing at 2 GiB/s", CAPPED_ZEROING_RATES),
]
