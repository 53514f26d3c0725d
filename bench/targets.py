"""What atsfs should achieve, one row of the table each. The number comes first."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Target:
    scenario: str
    title: str
    figure: str
    against: str = ""  # a subject, or another figure of ours; the bounds are then on the ratio
    at_most: float | None = None
    at_least: float | None = None
    only_with: str = ""  # one front end, or one latency

    @property
    def more_is_better(self):
        return self.at_least is not None or self.figure == "first_writes"

    def is_met_by(self, value):
        if self.at_least is not None:
            return value >= self.at_least
        return None if self.at_most is None else value <= self.at_most


TARGETS = [
    Target("storm", "The number: first write + fsync, p99 ms", "p99_ms", "thick", at_most=1.25),
    Target("storm", "The number, against the bare LUN", "p99_ms", "direct"),
    Target("storm", "The number, against qcow2", "p99_ms", "qcow2"),
    Target("storm", "Storm, p99.9 ms", "p999_ms", "thick", at_most=2),
    Target("storm", "Storm, bystanders' p99 ms", "bystander_p99_ms", "thick", at_most=1.1),
    Target("storm", "Storm, regions claimed", "claims", at_least=1),
    Target("storm", "Storm, % of claims lost", "lost_percent", at_most=1),
    Target("storm-99", "Storm at 99% full, p99 ms", "p99_ms", "thick"),
    Target("storm-99", "Storm at 99% full, % of claims lost", "lost_percent"),
    Target("round-trips", "Commands in series for a first write", "commands_in_series", at_most=1),
    Target(
        "round-trips",
        "Writes that waited for a compare-and-write",
        "waited_for_compare_and_write",
        at_most=0,
    ),
    *(
        Target("growth", f"First writes/s, hosts: {hosts}", f"rate_{hosts}", "thick", at_least=0.9)
        for hosts in (1, 4, 16, 48)
    ),
    Target("one-image", "One image, reads/s", "reads", "thick", at_least=1),
    Target("one-image", "One image, overwrites/s", "overwrites", "thick", at_least=1),
    Target("one-image", "One image, first writes/s", "first_writes", "thick", at_least=0.9),
    Target("one-image", "One image, first writes/s", "first_writes", "qcow2", at_least=3),
    Target("one-image", "One image, first writes/s", "first_writes", "stock-qcow2"),
    Target("one-image", "One image, reads/s", "reads", "direct", at_least=0.9, only_with="vhost"),
    Target(
        "one-image",
        "One image, overwrites/s",
        "overwrites",
        "direct",
        at_least=0.9,
        only_with="vhost",
    ),
    Target("one-image", "CPU us for a read", "reads_cpu_us", "thick", at_most=1),
    Target("one-image", "CPU us for an overwrite", "overwrites_cpu_us", "thick", at_most=1),
    Target("one-image", "CPU us for a first write", "first_writes_cpu_us", "thick", at_most=1),
    Target("sequential", "Sequential growth, MiB/s", "mib_per_s", "thick", at_least=0.9),
    Target("fleet", "Fleet, p99 ms", "p99_ms", "thick", at_most=1.25),
    Target("fleet", "Fleet, p99.9 ms", "p999_ms", "thick"),
    Target("fleet", "A host's peak memory, MiB", "memory_mib", at_most=256),
    Target("fleet", "An idle host, % of a core", "idle_percent", at_most=1),
    *(
        Target(
            "failures",
            f"{count} failed: survivors' p99 ms",
            f"p99_ms_{count}",
            "calm_p99_ms",
            at_most=1.5,
        )
        for count in (1, 8)
    ),
    *(
        Target(
            "failures",
            f"{count} failed: all writable, s after the window",
            f"writable_s_{count}",
            at_most=3,
        )
        for count in (1, 8)
    ),
    Target("handoff", "Handoff, p99 ms", "p99_ms", at_most=20, only_with="200us"),
    Target("handoff", "Handoff of 4 TiB, p99 ms", "p99_ms_4t", at_most=20, only_with="200us"),
    Target("handoff", "Drain of 125 images, s", "drain_s", at_most=2, only_with="200us"),
    Target("mount", "Mount alone, s", "mount_s", at_most=2),
    Target("mount", "48 mounts at once, s", "mount_all_s", at_most=2),
    Target("mount", "Full check, s", "check_s", at_most=60),
    Target("neighbour", "Beside a flood, p99 ms", "quiet_p99_ms", "thick"),
    Target("trim", "Discard of 4 TiB against 4 GiB, ms", "trim_4t_ms", "trim_4g_ms"),
    Target("slow-zeroing", "Slow zeroing, 250 first writes/s, p99 ms", "p99_ms_250", "thick"),
    Target("slow-zeroing", "Slow zeroing, 4000 first writes/s, p99 ms", "p99_ms_4000", "thick"),
]
