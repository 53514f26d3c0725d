"""First writes: many hosts at once, on a volume that is aged and nearly full."""

import time
from functools import partial

from contest import EVERYONE, OURS, SERVERS, SETTLING_SECONDS, Measured
from guests import Convoy
from scenarios_fleet import STARTERS_PER_VICTIM, Outage
from subjects import MIB, image_name

STORM_RATE = 250  # on each growing host: a quarter of a region a second, or 2.4 at 90% full
BUSY_HOST_RATE = 1000
BYSTANDER_RATE = 1000
GROWING_IMAGES = 4
# The array has all its memory ready, or it stalls for more: the data, two journal pages, and maps.
ARRAY_BYTES_PER_FIRST_WRITE, AGED_VOLUME_MIB = 16384, 4096
SHORT_ARRAY_COMMANDS = 60_000  # a second, of which a storm on thick LUNs takes 18,000


def growing(**pace):
    return {"images": list(range(GROWING_IMAGES)), "first_writes": 1, "flushed": 1, **pace}


def claim_figures(counters):
    if "pool_waits" not in counters:
        return {}
    won, lost = counters["region_claims_won"], counters["region_claims_lost"]
    return {
        "claims": won,
        "lost_percent": 100 * lost / max(1, won + lost),
        "pool_waits": counters["pool_waits"],
        "maps_read_kib": counters["map_cache_bytes"] / 1024,
    }


def cpu_figures(measured: Measured) -> dict[str, float]:
    """The bystanders' servers and requests count too."""
    if "cpu_seconds" not in measured.counters:
        return {}
    answered = sum(traffic.latencies().answered for traffic in measured.traffic.values())
    return {"cpu_us": measured.counters["cpu_seconds"] / answered * 1e6}


class Storm:
    def __init__(self, contest, seconds=None):
        self.hosts, self.growers, self.seconds = contest.scaled((48, 40, 4), (3, 2, 1))
        self.seconds, growers = seconds or self.seconds, self.growers
        bystanding = {
            **growing(rate=BYSTANDER_RATE),
            "first_writes": 0,
            "reads": 1,
            "overwrites": 3,
            "flushed": 0.1,
        }
        self.streams = {
            host: {"grow": growing(rate=STORM_RATE)} if host < growers else {"stand by": bystanding}
            for host in range(self.hosts)
        }
        self.setting = {
            "hosts": self.hosts,
            "images": GROWING_IMAGES,
            "fresh_blocks": STORM_RATE * self.seconds * contest.options.rounds,
            "percent_full": 90,
        }
        written = growers * self.setting["fresh_blocks"] * ARRAY_BYTES_PER_FIRST_WRITE
        ready_mib = contest.scaled(AGED_VOLUME_MIB + written // MIB, 1)
        self.setting["array_options"] = {"in_memory": f"{ready_mib}M"}

    def images_of(self, host):
        return [image_name(host * GROWING_IMAGES + index) for index in range(GROWING_IMAGES)]

    def commands_per_write(self, measured):
        """All that the growing hosts send counts: heartbeats, claims and checkpoints too."""
        commands = sum(measured.commands[f"h{host}"] for host in range(self.growers))
        return commands / measured.traffic["grow"].latencies().answered


def storm(contest, names=EVERYONE, array_options={}, **changes):
    """40 of 48 hosts write and fsync new MiBs, while 8 only read and overwrite."""
    plan = Storm(contest)
    plan.setting["array_options"] |= array_options
    with contest.subjects(names, **plan.setting | changes) as subjects:
        for subject in contest.turns(subjects):
            if subject.setting.cold_maps and subject.name in OURS and contest.round > 0:
                subject.start_guests(range(plan.hosts))
                time.sleep(SETTLING_SECONDS)
            measured = contest.measure(subject, plan.streams, plan.seconds)
            contest.record(
                subject,
                **measured.percentiles("grow"),
                bystander_p99_ms=measured.p99("stand by"),
                commands_per_write=plan.commands_per_write(measured),
                **cpu_figures(measured),
                sends_flushes=subject.crowd.sees_write_cache,
                **claim_figures(measured.counters),
            )


def storm_99(contest):
    """The storm on a volume that is 99% full."""
    storm(contest, SERVERS, percent_full=99)


def storm_cold(contest):
    """The storm all over images that have just been opened, whose maps are not in memory."""
    storm(contest, SERVERS, cold_maps=True)


def storm_unready(contest):
    """The storm with cold maps and no reserve, on a volume so full that a region lasts for ten writes."""
    storm(contest, SERVERS, cold_maps=True, has_reserve=False, percent_full=99)


def storm_volatile(contest):
    """The storm on an array with a volatile cache, where every fsync is a flush."""
    storm(contest, cache="volatile")


def storm_no_fua(contest):
    """The storm on an array that reports no cache and has no FUA, as Linux LIO does."""
    storm(contest, EVERYONE, {"no_fua": True})


def storm_short(contest):
    """The storm on an array that serves 60,000 commands a second, for all hosts together."""
    storm(contest, SERVERS, {"command_rate": SHORT_ARRAY_COMMANDS})


def storm_failing(contest):
    """The storm, in the seconds when a growing host that has failed is taken over."""
    grace = contest.scaled(3, 2)
    plan = Storm(contest, seconds=grace + 2)
    with contest.subjects(SERVERS, **plan.setting, grace=f"{grace}s") as subjects:
        for subject in contest.turns(subjects):
            if subject.name in OURS:
                outage = Outage(plan, subject, [0], stalls_first=contest.round % 2)
                with Convoy(subject, STARTERS_PER_VICTIM) as convoy:
                    failure = partial(outage.run, convoy)
                    measured = contest.measure(subject, plan.streams, plan.seconds, failure, [0])
                outage.mend()
                time.sleep(SETTLING_SECONDS)
                figures = {"writable_s": outage.seconds - grace}
            else:  # thick LUNs have nothing to take over
                measured, figures = contest.measure(subject, plan.streams, plan.seconds), {}
            contest.record(subject, **measured.percentiles("grow", from_second=grace), **figures)


def storm_busy(contest):
    """The storm, on a growing host that also serves 8 guests at half of the most that it can."""
    # One machine has the cores for only one such host. It grows faster, so that it has a p99.
    plan, lodgers = Storm(contest), contest.scaled(8, 2)
    serving = {"images": [0], "reads": 1, "overwrites": 3}

    def serve(**pace):
        return {plan.hosts + guest: {"serve": serving | pace} for guest in range(lodgers)}

    setting = plan.setting | {
        "hosts": plan.hosts + lodgers,
        "daemons": plan.hosts,
        "working_blocks": contest.scaled(16, 4),
        "pages_per_working_block": 16,
        "fresh_blocks": plan.setting["fresh_blocks"] * BUSY_HOST_RATE // STORM_RATE,
    }
    watched = {0: {"busy grow": growing(rate=BUSY_HOST_RATE)}}
    with contest.subjects(SERVERS, **setting) as subjects:
        for subject in contest.turns(subjects):
            flat_out = contest.measure(subject, serve(depth=32), plan.seconds / 4)
            ceiling = flat_out.traffic["serve"].rate()
            streams = plan.streams | watched | serve(rate=ceiling / 2 / lodgers)
            measured = contest.measure(subject, streams, plan.seconds)
            contest.record(
                subject,
                **measured.percentiles("busy grow"),
                served_rate=measured.traffic["serve"].rate(),
                served_p99_ms=measured.p99("serve"),
            )


def growth(contest):
    """First writes a second from 1 to 48 hosts, each keeping four in flight."""
    sizes, seconds, limit = contest.scaled(((1, 4, 16, 48), 1, 3000), ((1, 2), 0.3, 500))
    fresh_blocks = contest.options.rounds * len(sizes) * limit * 6 // 10  # the busiest gets half
    with contest.subjects(
        EVERYONE,
        hosts=max(sizes),
        images=GROWING_IMAGES,
        fresh_blocks=fresh_blocks,
        percent_full=90,
    ) as subjects:
        for subject in contest.turns(subjects):
            rates = {}
            for size in sizes:
                streams = {"grow": growing(depth=4, limit=limit)}
                measured = contest.measure(subject, dict.fromkeys(range(size), streams), seconds)
                rates[f"rate_{size}"] = measured.traffic["grow"].rate()
            contest.record(subject, **rates)
