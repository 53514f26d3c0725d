"""Where the time of the main job goes: to the guests, to their servers, to the array, or to waiting."""

import math
from collections import Counter
from dataclasses import dataclass

from contest import EVERYONE, Contest, Measured
from processor_time import Processes
from scenarios_growth import ARRAY_BYTES_PER_FIRST_WRITE, AGED_VOLUME_MIB, STORM_RATE, Storm, growing
from subjects import MIB, Subject

JOB_WRITES = 1500  # of each host, one at a time
LONGEST_JOB_SECONDS = 60


@dataclass
class Usage:
    """Totals since each process began. A host's names begin with "guest_" or "server_"."""

    by_host: dict[int, Counter[str]]
    array: Counter[str]

    @classmethod
    def of(cls, subject: Subject, hosts: int) -> "Usage":
        processes = Processes()

        def of_role(role: str, pids: list[int]) -> Counter[str]:
            return Counter({f"{role}_{name}": value for name, value in processes.usage(pids).items()})

        def of_host(host: int) -> Counter[str]:
            waits = Counter(server_pool_waits=subject.counters_of(host).get("pool_waits", 0))
            guest = of_role("guest", [subject.crowd.processes[host].pid])
            return guest + of_role("server", subject.server_pids(host)) + waits

        return cls({host: of_host(host) for host in range(hosts)}, of_role("array", [subject.array.pid]))

    def since(self, earlier: "Usage") -> "Usage":
        by_host = {host: usage - earlier.by_host[host] for host, usage in self.by_host.items()}
        return Usage(by_host, self.array - earlier.array)

    def of_hosts(self, hosts: list[int]) -> Counter[str]:
        return sum((self.by_host[host] for host in hosts), Counter())


def prefixed(prefix: str, figures: Counter[str], requests: int) -> dict[str, float]:
    return {f"{prefix}_{name}": value / requests for name, value in sorted(figures.items())}


def run_phase(contest: Contest, subject: Subject, streams: dict[int, dict[str, object]], hosts: int,
              seconds: float) -> tuple[Measured, Usage]:
    """The usage leaves out the reading back."""
    readings = [Usage.of(subject, hosts)]
    measured = contest.measure(subject, streams, seconds, afterwards=lambda: readings.append(Usage.of(subject, hosts)))
    return measured, readings[1].since(readings[0])


def storm_figures(contest: Contest, subject: Subject, plan: Storm) -> dict[str, float]:
    """Each is for one first write, but the array's are for one request of any kind."""
    measured, usage = run_phase(contest, subject, plan.streams, plan.growers, plan.seconds)
    requests = {name: traffic.latencies().answered for name, traffic in measured.traffic.items()}
    return {
        **{f"storm_{name}": value for name, value in measured.percentiles("grow").items()},
        **prefixed("storm", usage.of_hosts(list(usage.by_host)), requests["grow"]),
        **prefixed("storm", usage.array, sum(requests.values())),
    }


def job_figures(contest: Contest, subject: Subject, hosts: int, writes: int) -> dict[str, float]:
    """When the hosts finish, and the usage for one first write: of the first 90%, and of the last."""
    streams = dict.fromkeys(range(hosts), {"grow": growing(depth=1, limit=writes)})
    measured, usage = run_phase(contest, subject, streams, hosts, LONGEST_JOB_SECONDS)
    ends = sorted((outcome["elapsed_ns"] / 1e9, outcome["host"]) for outcome in measured.traffic["grow"].outcomes)
    most = max(1, math.floor(0.9 * hosts))
    first, last = [host for _, host in ends[:most]], [host for _, host in ends[most:]]
    return {
        "job_half_s": ends[math.ceil(hosts / 2) - 1][0],
        "job_most_s": ends[most - 1][0],
        "job_last_s": ends[-1][0],
        **{f"job_{name}": value for name, value in measured.percentiles("grow").items()},
        **prefixed("job", usage.of_hosts(first), len(first) * writes),
        **prefixed("job", usage.array, hosts * writes),
        **prefixed("last", usage.of_hosts(last), len(last) * writes),
    }


def time_spent(contest: Contest) -> None:
    """The storm, and then 1,500 first writes in a row on each of its 40 hosts, with each party's share of the time."""
    plan, writes = Storm(contest), contest.scaled(JOB_WRITES, 100)
    blocks = (STORM_RATE * plan.seconds + writes) * contest.options.rounds
    ready_mib = contest.scaled(AGED_VOLUME_MIB + plan.growers * blocks * ARRAY_BYTES_PER_FIRST_WRITE // MIB, 1)
    setting = plan.setting | {"fresh_blocks": blocks, "array_options": {"in_memory": f"{ready_mib}M"}}
    with contest.subjects(EVERYONE, **setting) as subjects:
        for subject in contest.turns(subjects):
            contest.record(subject, **storm_figures(contest, subject, plan))
            contest.record(subject, **job_figures(contest, subject, plan.growers, writes))
