"""Real processes under load and faults. Each test also demands that what it is about took place."""

import shutil
import tempfile
from pathlib import Path

import pytest

from history import one_machine
from history.errands.checks import check_open_files
from history.errands.exports import check_exports
from history.residents import WAYS
from history.schedule import EVERYONE, Fault, restart_in_power_cut
from history.settings import Settings
from history.users import BURST_WRITES, burst_times

DEFAULTS = {"stale_window": 0, "region_size": ""}
STALL_SECONDS = 90
# These have a light load and the default grace, so they can run beside the others.
mostly_waits = pytest.mark.xdist_group("long_stalls")


def eager(hosts):
    """Those hosts use workers for every guest. The others stay as they are by default."""
    return {"eager": hosts, "workers": 2}


NO_CACHE = {"cache": "protected", "exports": 1, **eager(3)}  # where workers also write
with_either_cache = pytest.mark.parametrize("mode", [{}, NO_CACHE], ids=["volatile", "protected"])


@pytest.fixture
def run(request):
    """In memory, where no disk traffic stalls the array. A failure keeps its folder."""
    folder = Path(tempfile.mkdtemp(prefix="atsfs-history-", dir="/dev/shm"))
    failures = request.session.testsfailed

    def start(settings, faults=None):
        verdict = one_machine.run(settings, folder, faults)
        print(f"{verdict}\nThe records and the daemons' logs are in {folder}")
        return verdict

    yield start
    if request.session.testsfailed == failures:
        shutil.rmtree(folder)


def passed(verdict):
    assert not verdict.violations, str(verdict)
    return verdict.history


def fenced_hosts(history):
    return {fence.target for fence in history.fences}


def test_random_faults_under_load(run):
    settings = Settings(
        hosts=9, seed=1, seconds=60, fault_gap=1.5, exports=1, residents=3, **eager(4)
    )
    history = passed(run(settings))
    assert len({fault.path for fault in history.faults}) >= 10
    for what in (
        "fences",
        "images taken from a failed host",
        "refusals of a held image",
        "writes seen from another host",
        "handoffs taken up",
        "fetches",
        "listings",
        "sizes",
    ):
        assert history.tally[what] > 0, what
    assert any(history.tally[f"guests resumed ({way})"] for way in WAYS)


@with_either_cache
def test_random_faults_with_a_window_longer_than_the_grace(run, mode):
    settings = Settings(
        hosts=6, seed=4, seconds=45, fault_gap=2, stale_window=4, long_window=24, **mode
    )
    history = passed(run(settings))
    assert not mode or history.tally["writes saved without a flush"] > 0
    assert history.tally["images taken from a failed host"] > 0


def test_tours_and_growth_under_ordeals(run):
    settings = Settings(
        hosts=8, seed=3, seconds=50, pace=0.01, tours=3, ordeals=8, growth_gib=2, **eager(3)
    )
    history = passed(run(settings))
    for what in ("guests migrated", "stale guests resumed", "copies compared", "fences"):
        assert history.tally[what] > 0, what
    assert {read.target for read in history.by_kind["read"]} >= {"pread", "seek", "copy"}
    assert sum(grow.ok for grow in history.by_kind["grow"]) == settings.growth_gib


def test_guests_outlive_restarts_in_which_a_silent_array_loses_its_cache(run):
    settings = Settings(hosts=3, seconds=16, exports=2, habits="all", stale_window=10, **eager(1))
    faults = [
        fault
        for turn in range(4)
        for fault in restart_in_power_cut(2 + 3 * turn, settings.names, window=5)
    ]
    history = passed(run(settings, faults))
    assert [str(violation) for violation in check_exports(history, None)] == []
    assert history.tally["restarts that a guest outlived"] > 0


def test_random_faults_on_a_volume_that_keeps_running_full(run):
    history = passed(
        run(Settings(hosts=6, seed=2, seconds=45, fault_gap=2.5, fill=0.995, region_size="16M"))
    )
    assert history.tally["ENOSPC"] > 0


@mostly_waits
def test_a_host_stalls_for_90_seconds_with_writes_queued(run):
    """h0 stalls in the fabric and h1 inside the array. h2 is back before its queue is released."""
    faults = [
        Fault(3, "stall_writes", "h0", STALL_SECONDS + 1),
        Fault(4, "stall_fabric", "h0", STALL_SECONDS),
        Fault(4, "stall_array", "h1", STALL_SECONDS),
        Fault(3, "stall_old_writes", "h2", STALL_SECONDS + 1),
        Fault(4, "stall_old_sessions", "h2", STALL_SECONDS),
        Fault(4, "stall_fabric", "h2", 30),
        Fault(35, "kill", "h2", 0),
    ]
    settings = Settings(hosts=7, tenants=3, seconds=STALL_SECONDS + 12, pace=0.01, **DEFAULTS)
    history = passed(run(settings, faults))
    released = settings.begin + 4 + STALL_SECONDS
    assert fenced_hosts(history) == {"h0", "h1", "h2"}
    assert {
        handle.opened.host
        for handle in history.handles.values()
        if handle.opened.path.startswith("estate") and handle.taken and handle.taken.end < released
    } >= {"h3", "h4", "h5"}, "the stalled hosts' images were not rewritten"
    assert history.tally["late writes stopped by the array"] > 0
    for host in ("h0", "h1", "h2"):
        assert any(
            entry.host == host and entry.handle and entry.error not in ("", "EBUSY")
            for entry in history.entries
        ), f"the clients of {host} got no error"
    assert any(
        fsync.ok
        and fsync.host == "h2"
        and settings.begin + 35 < fsync.start
        and fsync.end < released
        for fsync in history.by_kind["fsync"]
    ), "h2 was not back before its queue was released"


@mostly_waits
def test_all_hosts_stall_for_90_seconds(run):
    """Afterwards each daemon is killed twice under its keeper, which costs only time as well."""
    settings = Settings(hosts=6, seconds=STALL_SECONDS + 12, pace=0.01, keepers=1, **DEFAULTS)
    kills = [
        Fault(STALL_SECONDS + 6 + turn / 4, "kill", host, 0)
        for turn, host in enumerate(2 * settings.names)
    ]
    history = passed(run(settings, [Fault(3, "stall_all", EVERYONE, STALL_SECONDS), *kills]))
    assert [str(violation) for violation in check_open_files(history, None)] == []
    assert history.tally["kills that an open file outlived"] > 0
    assert not fenced_hosts(history)
    assert not history.tally["errors on a failed host"]
    assert {
        entry.host
        for entry in history.entries
        if entry.kind != "fault" and entry.end - entry.start > STALL_SECONDS - 5
    } >= set(settings.names)


@pytest.mark.alone
@pytest.mark.parametrize("fill, size_gib", [(0, 16), (0.9, 48), (0.99, 256)])
def test_40_of_48_hosts_grow_in_the_same_second(run, fill, size_gib):
    """Each grows by more than a region, so each must claim one. The sizes leave room for all."""
    settings = Settings(
        hosts=48,
        seconds=6,
        bursts=1,
        fault_gap=0,
        pace=0.02,
        stale_window=0,
        size_gib=size_gib,
        region_size="16M",
        fill=fill,
    )
    history = passed(run(settings))
    images = [
        handle
        for handle in history.handles.values()
        if handle.opened.kind == "create" and handle.opened.path.startswith("bursts/")
    ]
    assert len(images) == 40 * settings.bursts
    for image in images:
        assert sum(entry.kind == "fsync" and entry.ok for entry in image.requests) == BURST_WRITES
    first = burst_times(settings)[0]
    assert (
        len({image.opened.host for image in images if first <= image.taken.start < first + 1}) == 40
    )


@with_either_cache
def test_replay_of_a_dead_hosts_journal_spares_what_survivors_rewrote(run, mode):
    """Images and blocks change hands several times a second, so every journal names some that have
    moved on. Each recoverer is stopped at a different step, and its own writes arrive late."""
    faults = [Fault(4 + 17 * index, "ambush", f"h{index}", 9) for index in range(4)]
    settings = Settings(
        hosts=6, seconds=78, stale_window=4, size_gib=4, region_size="16M", **mode
    )
    history = passed(run(settings, faults))
    assert not mode or history.tally["writes saved without a flush"] > 0
    recoverers = {fault.target for fault in history.faults if fault.path == "stall_recoverer"}
    assert recoverers and recoverers <= fenced_hosts(history)
    assert history.tally["late writes stopped by the array"] > 0


def test_timed_fencing_is_caught_when_a_stall_outlasts_its_declared_delay(run):
    faults = [Fault(3, "stall_writes", "h0", 20), Fault(4, "stall_fabric", "h0", 20)]
    verdict = run(
        Settings(
            hosts=3,
            tenants=1,
            seconds=28,
            stale_window=3,
            format_arguments="--fencing timed --max-io-delay 2s --new-lun",
        ),
        faults,
    )
    assert any(
        "bytes that had been replaced" in violation.text for violation in verdict.violations
    ), str(verdict)
