"""What a client does inside one image.

All I/O falls near a few spots of the image, so that any host can verify it without being told what
was written. Each spot straddles a MiB boundary. Every image thus uses the same parts of its blocks,
and a reused block that still holds its last owner's bytes is read exactly where they are.
"""

import concurrent.futures
import errno
import random
import time

from history.clients.stamps import SECTOR
from history.settings import GIB, KIB, MIB, TIB

SPOTS = 8
REACH = 64 * KIB  # on either side of a spot
LARGE = MIB + 2 * REACH  # covers the whole block after a spot
REFUSALS = (errno.ENOSPC, errno.EAGAIN)


def shape(file):
    """The size that an image is given, and its spots."""
    choices = random.Random(file)
    size = choices.choice([64 * MIB, 20 * GIB, 300 * GIB, 4 * TIB])
    return size, sorted(spot * MIB for spot in choices.sample(range(2, size // MIB - 2), SPOTS))


class GuestIo:
    def __init__(self, image, choices, pace):
        self.image, self.choices, self.pace = image, choices, pace
        self.size, self.spots = shape(image.file)

    def take(self):
        """The first change takes the writer lease. This one leaves the spots to be verified."""
        self.image.write(0, SECTOR)

    def verify(self, length=2 * REACH):
        if self.image.can_resize:
            self.image.size()
        self.image.read(0, 4 * KIB)
        for spot in self.spots:
            self.image.read(spot - REACH, length)

    def run(self, steps, stopped):
        actions, weights = zip(
            (self.write, 40),
            (self.read, 18),
            (self.image.fsync, 18),
            (self.discard_blocks, 6),
            (self.discard_sectors, 4),
            (self.race, 3),
            (self.large, 1),
            (self.shrink, self.image.can_resize),
        )
        for action in self.choices.choices(actions, weights, k=steps):
            if stopped():
                break
            try:
                action()
            except OSError as error:
                if error.errno not in REFUSALS:
                    raise
            time.sleep(self.choices.uniform(0, 2 * self.pace))

    def extent(self, spot=None):
        unit = self.choices.choice([SECTOR, 4 * KIB, 4 * KIB])
        length = unit * self.choices.choice([1, 1, 2, 7, 16])
        first = (spot or self.choices.choice(self.spots)) - REACH
        return first + self.choices.randrange(0, 2 * REACH - length + 1, unit), length

    def write(self):
        self.image.write(*self.extent())

    def read(self):
        self.image.read(self.choices.choice(self.spots) - REACH, 2 * REACH)

    def discard_blocks(self):
        self.image.discard(self.choices.choice(self.spots) - MIB, 2 * MIB)

    def discard_sectors(self):
        self.choices.choice([self.image.discard, self.image.zero])(*self.extent())

    def large(self):
        action = self.choices.choice([self.image.write, self.image.read])
        action(self.choices.choice(self.spots) - REACH, LARGE)

    def shrink(self):
        self.image.truncate(self.extent()[0])
        self.image.size()
        if self.choices.random() < 0.5:  # otherwise later writes extend the file
            self.image.truncate(self.size)

    def race(self):
        """Requests to one spot at the same time, as a guest with a deep queue makes them."""
        spot, image = self.choices.choice(self.spots), self.image
        requests = [(image.write, *self.extent(spot)) for _ in range(3)]
        requests += [(image.read, spot - REACH, 2 * REACH)]
        if self.choices.random() < 0.5:
            requests += [(image.discard, spot - MIB, 2 * MIB)]
        self.choices.shuffle(requests)
        with concurrent.futures.ThreadPoolExecutor(len(requests)) as pool:
            answers = [pool.submit(*request) for request in requests]
        for answer in answers:
            answer.result()
