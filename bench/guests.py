"""Guests that start, migrate and trim, one step at a time: an atsfs-guest process."""

import json
import subprocess
import time
from contextlib import ExitStack

from subjects import in_parallel


class Guests:
    """A guest is named by its image. Steps return milliseconds (bench/guest/guest.h)."""

    def __init__(self, subject):
        self.subject = subject
        self.process = subprocess.Popen(
            [subject.options.programs / "atsfs-guest"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        if failure:
            self.process.kill()
        self.process.communicate()

    def start(self, image, host):
        return self._step(image, "start", **self._drive(image, host))

    def move(self, image, host):
        return self._step(image, "move", **self._drive(image, host))

    def scatter(self, image, blocks):
        return self._step(image, "scatter", blocks=blocks)

    def trim(self, image):
        return self._step(image, "trim")

    def _drive(self, image, host):
        return {"front_end": self.subject.front_end, "address": self.subject.offer(image, host)}

    def _step(self, image, verb, **fields):
        step = {"guest": image, "verb": verb, **fields}
        print(json.dumps(step), file=self.process.stdin, flush=True)
        answer = json.loads(self.process.stdout.readline())
        if "error" in answer:
            raise RuntimeError(f"{verb} of {image}: {answer['error']}")
        return answer["ms"]


class Convoy(ExitStack):
    """Many guests, of which `width` at a time take a step."""

    def __init__(self, subject, width):
        super().__init__()
        self.lanes = [self.enter_context(Guests(subject)) for _ in range(width)]

    def run(self, step, images, hosts):
        """Returns the seconds that all took. An image keeps its lane if it keeps its place."""
        journeys, started = list(zip(images, hosts)), time.monotonic()

        def drive(lane):
            for image, host in journeys[lane :: len(self.lanes)]:
                step(self.lanes[lane], image, host)

        in_parallel(drive, range(len(self.lanes)))
        return time.monotonic() - started
