"""The guests of many hosts: one atsfs-load process for each host, all started at one instant."""

import json
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass

from latency import Latencies

START_DELAY_NS = 100_000_000


@dataclass
class Traffic:
    """What became of one named stream, over all the hosts that ran it."""

    outcomes: list

    def latencies(self, from_second=0):
        latencies = Latencies()
        for outcome in self.outcomes:
            for second in outcome["seconds"][from_second:]:
                latencies.add_second(second)
        return latencies

    def rate(self):
        """Answers a second."""
        elapsed_ns = max(outcome["elapsed_ns"] for outcome in self.outcomes)
        return self.latencies().answered / elapsed_ns * 1e9

    def wrong(self):
        return sum(outcome["wrong"] for outcome in self.outcomes)

    def first_error(self):
        return next((outcome["error"] for outcome in self.outcomes if outcome["error"]), "")


class Crowd(ExitStack):
    def __init__(self, program):
        super().__init__()
        self.program = program
        self.processes = {}
        self.sees_write_cache = False  # if not, no guest sends a flush

    def open(self, plans):
        """Takes {host number: the first line of bench/load/main.cc}. Replaces earlier guests."""
        for host in plans:
            self.dismiss(host)
            self.processes[host] = subprocess.Popen(
                [self.program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            self.callback(self.dismiss, host)
        self._send(plans)
        for host, answer in self._receive(plans).items():
            if answer["error"]:
                raise RuntimeError(f"the guests of host {host} cannot start: {answer['error']}")
            self.sees_write_cache |= answer["write_cache"]

    def dismiss(self, host):
        if process := self.processes.pop(host, None):
            process.kill()
            process.communicate()

    def run(self, streams_by_host, seconds, seed, meanwhile=None, doomed=(), quitting=()):
        """Takes {host: {name: StreamPlan}}, and returns {name: Traffic} of those not doomed.
        Those that are quitting exit when the time is up, with their requests in flight."""
        start_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME) + START_DELAY_NS
        step = {"start_ns": start_ns, "seconds": seconds}
        self._send(
            {
                host: step
                | {"seed": seed * 1000 + host, "streams": streams, "abandon": host in quitting}
                for host, streams in streams_by_host.items()
            }
        )
        if meanwhile:
            time.sleep(START_DELAY_NS / 1e9)
            meanwhile()
        traffic = {}
        for host, answer in self._receive(streams_by_host.keys() - doomed).items():
            for name, outcome in answer.items():
                traffic.setdefault(name, Traffic([])).outcomes.append(outcome | {"host": host})
        return traffic

    def verify(self, hosts):
        """Reads back what they wrote, and returns the first complaint of each that has one."""
        self._send({host: {"verify": True} for host in hosts})
        return [answer["error"] for answer in self._receive(hosts).values() if answer["error"]]

    def _send(self, step_by_host):
        for host, step in step_by_host.items():
            print(json.dumps(step), file=self.processes[host].stdin, flush=True)

    def _receive(self, hosts):
        lines = {host: self.processes[host].stdout.readline() for host in hosts}
        if not all(lines.values()):
            raise RuntimeError("atsfs-load has crashed")
        return {host: json.loads(line) for host, line in lines.items()}
