"""A set of stretches of time, or of bytes."""

import bisect


class Spans:
    def __init__(self, pairs=()):
        self.starts, self.ends = [], []
        for start, end in sorted(pairs):
            if self.ends and start <= self.ends[-1]:
                self.ends[-1] = max(self.ends[-1], end)
            else:
                self.starts.append(start)
                self.ends.append(end)

    def __iter__(self):
        return zip(self.starts, self.ends)

    def touching(self, start, end):
        first, last = bisect.bisect_left(self.ends, start), bisect.bisect_right(self.starts, end)
        return list(zip(self.starts[first:last], self.ends[first:last]))

    def amount_within(self, start, end):
        return sum(min(end, high) - max(start, low) for low, high in self.touching(start, end))

    def covers(self, start, end):
        return any(low <= start and end <= high for low, high in self.touching(start, end))
