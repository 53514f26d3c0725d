"""How long requests took. One that was refused or failed took for ever."""

import math
from collections import Counter


class Latencies:
    def __init__(self):
        self.count_by_ms = Counter()

    @classmethod
    def of(cls, milliseconds):
        latencies = cls()
        latencies.count_by_ms.update(milliseconds)
        return latencies

    def add_second(self, second):
        """Takes in one Second of bench/load/stream.h."""
        for nanoseconds, count in second["count_by_nanoseconds"]:
            self.count_by_ms[nanoseconds / 1e6] += count
        self.count_by_ms[math.inf] += second["missed"]

    @property
    def missed(self):
        return self.count_by_ms[math.inf]

    @property
    def answered(self):
        return self.count_by_ms.total() - self.missed

    def percentile(self, percent):
        remaining = self.count_by_ms.total() * percent / 100
        for milliseconds, count in sorted(self.count_by_ms.items()):
            remaining -= count
            if remaining <= 0 < count:
                return milliseconds
        raise ValueError("no request was sent")
