"""First writes: many hosts at once, on a volume that is aged and nearly full."""

from contest import EVERYONE, OURS

STORM_RATE = 250  # on each growing host: a quarter of a region a second, or 2.4 at 90% full
BYSTANDER_RATE = 1000
GROWING_IMAGES = 4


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
    }


def storm(contest, percent_full=90, names=EVERYONE):
    """40 of 48 hosts write and fsync new MiBs, while 8 only read and overwrite."""
    hosts, growers, seconds = contest.scaled((48, 40, 4), (3, 2, 1))
    bystanding = {
        **growing(rate=BYSTANDER_RATE),
        "first_writes": 0,
        "reads": 1,
        "overwrites": 3,
        "flushed": 0.1,
    }
    streams = {
        host: {"grow": growing(rate=STORM_RATE)} if host < growers else {"stand by": bystanding}
        for host in range(hosts)
    }
    fresh_blocks = STORM_RATE * seconds * contest.options.rounds
    with contest.subjects(
        names,
        hosts=hosts,
        images=GROWING_IMAGES,
        fresh_blocks=fresh_blocks,
        percent_full=percent_full,
    ) as subjects:
        for subject in contest.turns(subjects):
            measured = contest.measure(subject, streams, seconds)
            contest.record(
                subject,
                **measured.percentiles("grow"),
                bystander_p99_ms=measured.p99("stand by"),
                **claim_figures(measured.counters),
            )


def storm_99(contest):
    """The storm on a volume that is 99% full."""
    storm(contest, percent_full=99, names=("thick", *OURS))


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
