"""The faults of a run. They follow from the settings alone, so each machine can work out the same
list and carry out its own part without being told."""

import dataclasses
import random

EVERYONE = "*"

# kind: weight
HOST_FAULTS = {
    "kill": 5,
    "pause": 4,
    "stall_fabric": 4,
    "stall_array": 2,
    "stall_and_tear": 2,
    "stall_and_garble": 2,
    "cut": 3,
    "evict": 2,
    "restart": 1,
    "drop": 2,
    "lose_replies": 2,
    "odd_answers": 3,
    "feign_success": 2,
    "refuse_for_now": 2,
    "fail_commands": 1,
    "run_out_of_space": 1,
    "odd_news": 2,
    "standby": 1,
}
ARRAY_FAULTS = {
    "stall_all": 1,
    "pause_array": 1,
    "kill_array": 1,
    "power_cycle": 2,
    "reconfigure": 1,
    "meddle": 1,
}
MIXED_FAULTS = {"restart_in_power_cut": 3}
# Only with several paths. The first is for all hosts.
PATH_FAULTS = {"change_ports": 6, "slow_path": 2}
BRIEF = {"odd_answers", "odd_news", "fail_commands", "run_out_of_space"}  # too short to excuse a takeover
DONE_ON_THE_HOST = {"kill", "pause", "restart", "abandon"}


@dataclasses.dataclass(frozen=True)
class Fault:
    at: float  # seconds after the load begins
    kind: str
    host: str
    seconds: float


def deck(weights, choices):
    """Draws without replacement, each kind once first, so that a short run meets as many as it can."""
    cards = list(weights)
    while True:
        choices.shuffle(cards)
        yield from cards
        cards = [kind for kind, weight in weights.items() for _ in range(weight)]


def duration(kind, window, choices):
    """Well short of the stale window, about as long, or well beyond it."""
    if kind in ("evict", "drop", "reconfigure", "meddle"):
        return 0
    if kind in BRIEF:
        return window * choices.uniform(0.05, 0.4)
    low, high = choices.choice([(0.05, 0.4), (0.8, 1.3), (1.5, 2.5), (1.5, 2.5)])
    return window * choices.uniform(low, high) / (2 if kind in ARRAY_FAULTS else 1)


def restart_in_power_cut(at, hosts, window):
    """The array loses its cache while these daemons are down, and they are back before a takeover.
    Any host's flush empties the cache, so flushes are held up first."""
    down = 0.1 * window
    return [
        Fault(at, "stall_flushes", EVERYONE, 1.5 * down),
        *(Fault(at + down / 2, "kill", host, down) for host in hosts),
        Fault(at + down, "power_cycle", EVERYONE, 0),
    ]


def draw(settings):
    """At most a third of the hosts are in trouble at once. The last to die stays dead."""
    if not settings.fault_gap:
        return []
    choices = random.Random(settings.seed)
    per_array_fault = max(1, settings.hosts // 8)
    weights = {kind: weight * per_array_fault for kind, weight in HOST_FAULTS.items()}
    weights |= ARRAY_FAULTS | MIXED_FAULTS
    if settings.paths > 1:
        weights |= PATH_FAULTS
    if settings.kinds:
        weights = {kind: weights[kind] for kind in settings.kinds.split(",")}
    kinds = deck(weights, choices)
    faults, free_at, at = [], dict.fromkeys([*settings.names, EVERYONE], 0), 1.0
    last = settings.seconds - settings.calm
    while (at := at + settings.fault_gap * choices.uniform(0.1, 1.9)) < last:
        free = [name for name in settings.names if free_at[name] < at]
        if len(free) <= settings.hosts * 2 / 3 or free_at[EVERYONE] > at:
            continue
        kind = next(kinds)
        if kind in MIXED_FAULTS:
            hosts = choices.sample(free, max(1, len(free) - settings.hosts * 2 // 3))
            for fault in restart_in_power_cut(at, hosts, settings.window):
                faults.append(fault)
                free_at[fault.host] = max(free_at[fault.host], fault.at + fault.seconds + 1)
            continue
        host = EVERYONE if kind in (*ARRAY_FAULTS, "change_ports") else choices.choice(free)
        seconds = min(duration(kind, settings.window, choices), last - at)
        faults.append(Fault(at, kind, host, seconds))
        free_at[host] = at + seconds + 1
    return faults + [Fault(settings.seconds - 0.5, "abandon", choices.choice(settings.names), 0)]
