"""Enlarges the LUN and the volume while the load runs, a GiB at a time."""

import contextlib
import random
import time

from history.clients.mount import run_atsfs
from history.record import Recorder
from history.settings import GIB


def grow_volume(settings, array, daemons):
    """Each step ends when `atsfs grow` has worked on some host. The space counts from then on."""
    choices, clock = random.Random(f"growth {settings.seed}"), array.recorder.clock
    for step in range(1, settings.growth_gib + 1):
        clock.sleep_until(settings.begin + settings.seconds * step / (settings.growth_gib + 1))
        array.nemesis.enlarge((settings.size_gib - settings.growth_gib + step) * GIB)
        while clock.now() < settings.end:
            host = choices.choice(settings.names)
            with contextlib.suppress(OSError):
                with Recorder(array.folder, host, clock).request("grow", length=GIB):
                    run_atsfs("grow", daemons[host].mount)
                break
            time.sleep(1)
