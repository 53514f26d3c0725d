"""What the tests of hostile users and QEMUs share."""

import contextlib
import os
import time
from pathlib import Path

from cast import abort_mount, create

from mounted import NOBODY

HEARTBEATS_MISSED = 4


def own_socket(lab, name="socket"):
    host = lab.hosts[0]
    image = create(host.mount / Path(name).name)
    lab.atsfs("export", image, "--socket", host.directory / name, "--owner", "nobody")
    return host.directory / name


def own_image(host, name):
    os.chown(create(host.mount / name), NOBODY, NOBODY)
    return host.mount / name


def heartbeat_stops(lab, seconds=12):
    slot, since, end = None, None, time.monotonic() + seconds
    while (now := time.monotonic()) < end:
        if slot != (slot := lab.json("inspect", lab.url, "slot", "h0")["records"]):
            since = time.monotonic()
        elif now - since > HEARTBEATS_MISSED:
            return True
        time.sleep(0.5)
    return False


@contextlib.contextmanager
def slow_punch(cast, socket, attack="punch_slowly"):
    qemu = cast.program("/", user=NOBODY, imports="attacks").do("libc.prctl(SET_DUMPABLE, 1)")
    puncher = qemu.ask(f"{attack}('{socket}')")
    assert isinstance(puncher, int), puncher
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.sched_setscheduler(puncher, os.SCHED_OTHER, os.sched_param(0))


@contextlib.contextmanager
def locked_page(cast, lab, user=NOBODY):
    """Yields a program of that user, whose `pages` begin with one that stays locked."""
    own = lab.directory / "own"
    own.mkdir()
    try:
        yield cast.program("/", imports="attacks").do(f"pages = keep_a_page_locked('{own}', {user})")
    finally:
        abort_mount(own)
