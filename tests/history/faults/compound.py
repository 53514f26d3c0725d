"""Long, wide and aimed faults, which a random draw of single short ones never makes. They displace
those in their way."""

import random

from history.faults.schedule import EVERYONE, Fault, deck, draw

LONG_SECONDS = 90  # the load's longest stall, and longer than P5's deadline
HOST_MARGIN = 15  # an orderly restart may outlast its fault's time


def crash_in_flight(at, hosts, choices, window):
    """Daemons die with their guests' requests held, and are back before those are let go."""
    for host in choices.sample(hosts, max(1, len(hosts) // 12)):
        yield Fault(at, choices.choice(["stall_old_sessions", "stall_array"]), host, 0.3 * window)
        yield Fault(at + 0.1 * window, choices.choice(["kill", "kill", "restart"]), host, 0)


def long_silence(at, hosts, choices, window):
    kind = choices.choice(["kill", "kill", "pause", "stall_fabric", "stall_array", "cut"])
    yield Fault(at, kind, choices.choice(hosts), LONG_SECONDS)


def long_stall_of_all(at, hosts, choices, window):
    yield Fault(at, "stall_all", EVERYONE, LONG_SECONDS)


def rack_fails(at, hosts, choices, window):
    kind = choices.choice(["kill", "cut", "pause"])
    for host in choices.sample(hosts, max(1, len(hosts) // 4)):
        yield Fault(at, kind, host, window * choices.uniform(1, 2.5))


def blackout(at, hosts, choices, window):
    yield Fault(at, "power_cycle", EVERYONE, 0.3 * window)
    for host in hosts:
        yield Fault(at, "kill", host, window * choices.uniform(0.3, 2))


def array_is_busy(at, hosts, choices, window):
    yield Fault(at, "busy", EVERYONE, window * choices.uniform(0.05, 1.3))


def crash_while_resending(at, hosts, choices, window):
    """Daemons lose their connections, and die while the writes that they send again are held."""
    for host in choices.sample(hosts, max(1, len(hosts) // 16)):
        yield Fault(at, "stall_writes", host, 0.3 * window)
        yield Fault(at + 0.02 * window, "drop", host, 0)
        yield Fault(at + window * choices.uniform(0.05, 0.25), "kill", host, 0)


def crash_while_joining(at, hosts, choices, window):
    """So do their successors, which cannot finish the recovery."""
    for host in choices.sample(hosts, max(1, len(hosts) // 16)):
        yield Fault(at, "stall_writes", host, 0.3 * window)
        yield Fault(at + 0.02 * window, "kill", host, 0)
        yield Fault(at + window * choices.uniform(0.03, 0.25), "kill", host, 0)


def takeover_in_power_cut(at, hosts, choices, window):
    """The array loses its cache while a host is silent, and a takeover comes before any resend."""
    host = choices.choice(hosts)
    yield Fault(at, "stall_flushes", EVERYONE, 0.15 * window)
    yield Fault(at + 0.05 * window, choices.choice(["pause", "kill"]), host, 0.4 * window)
    yield Fault(at + 0.1 * window, "power_cycle", EVERYONE, 0)
    yield Fault(at + 0.2 * window, "evict", host, 0)


def setback_while_resuming(at, hosts, choices, window):
    """A second takeover, or a restart, at about the moment of the resumes after the first."""
    host = choices.choice(hosts)
    yield Fault(at, "evict", host, 0)
    yield Fault(at + choices.uniform(0.2, 2), choices.choice(["evict", "kill", "drop"]), host, 0)


def battery_fails(at, hosts, choices, window):
    """The cache turns volatile under guests that were shown none. They go on, or migrate, or their
    daemon restarts. Then the cache is lost, and with it a host that could have sent writes again."""
    victim, loss = choices.choice(hosts), at + window * choices.uniform(0.05, 0.8)
    yield Fault(at, "expose_cache", EVERYONE, 0)
    if choices.random() < 0.4:
        yield Fault(at + (loss - at) / 4, "kill", victim, 0)
    yield from takeover_in_power_cut(loss, [victim], choices, window)
    yield Fault(loss + 0.3 * window, "protect_cache", EVERYONE, 0)


# As many of each as of the others.
WITH_RESUMED_GUESTS = [takeover_in_power_cut, setback_while_resuming]
WITH_SHARED_IMAGES = [crash_while_resending, crash_while_joining]  # one each for every four others
WEIGHTS = {
    crash_in_flight: 40,
    long_silence: 12,
    rack_fails: 4,
    array_is_busy: 2,
    blackout: 1,
    long_stall_of_all: 1,
}


def collides(part, other):
    if part.host not in (other.host, EVERYONE):
        return False
    margin = HOST_MARGIN if part.host != EVERYONE else 1
    return (
        other.at < part.at + part.seconds + 1 and part.at < other.at + other.seconds + margin
    )


def all_faults(settings):
    # Another label would change what every seed draws.
    choices, added = random.Random(f"ordeals {settings.seed}"), []
    kinds, last = deck(WEIGHTS, choices), settings.seconds - settings.calm
    aimed = WITH_SHARED_IMAGES * (settings.compound_faults // 4 if settings.shared_images else 0)
    aimed += WITH_RESUMED_GUESTS * (settings.compound_faults if settings.resumed_guests else 0)
    aimed += [battery_fails] * (settings.compound_faults if settings.cache == "protected" else 0)
    for kind in [next(kinds) for _ in range(settings.compound_faults)] + aimed:
        for _ in range(100):  # to find a time and hosts that earlier ones leave alone
            parts = list(kind(choices.uniform(1, last), settings.names, choices, settings.window))
            if all(part.at + part.seconds < last for part in parts) and not any(
                collides(part, other) or collides(other, part) for part in parts for other in added
            ):
                added += parts
                break
    return added + [
        fault
        for fault in draw(settings)
        if fault.kind == "abandon" or not any(collides(part, fault) for part in added)
    ]
