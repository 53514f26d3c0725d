"""Real processes under load and faults. Each test also demands that what it is about took place.

A new kind of fault changes what every seed draws. So each random run names the kinds that it must
have suffered. If one is missed, give the run the `kinds` that it drew from, and the new kind a run.
"""

import collections
import shutil
import tempfile
from pathlib import Path

import pytest

from evidence import keep_folder
from history import one_machine
from history.checks.exports import check_exports
from history.checks.small_files import DEAD, NAMING, check_open_files
from history.clients.multi_host import LAST_VISIT_AT
from history.clients.resumed_guests import WAYS, WAYS_WITH_FILES
from history.clients.users import BURST_WRITES, burst_times
from history.faults import array_profiles
from history.faults.schedule import EVERYONE, Fault, restart_in_power_cut
from history.settings import Settings

pytestmark = pytest.mark.campaign

DEFAULTS = {"stale_window": 0, "region_size": ""}
STALL_SECONDS = 90

OUTAGES = (
    "kill,pause,stall_fabric,stall_array,stall_and_tear,cut,evict,restart,drop,lose_replies,"
    "stall_all,pause_array,kill_array,power_cycle"
)
# An array with no quirks, whose cache stays volatile and whose preemptions drain.
ONLY_OUTAGES = {"kinds": OUTAGES, "array_profile": "none"}


def eager(hosts):
    """Those hosts use workers for every guest. The others stay as they are by default."""
    return {"eager": hosts, "workers": 2}


NO_CACHE = {"cache": "protected", "exports": 1, **eager(3)}  # where workers also write
with_either_cache = pytest.mark.parametrize("mode", [{}, NO_CACHE], ids=["volatile", "protected"])


def in_both_mixes(outages, all_kinds, **more):
    """A run with outages alone and one with all kinds, and what each must suffer."""
    return pytest.mark.parametrize(
        "mix, kinds",
        [
            pytest.param(ONLY_OUTAGES, outages, id="outages"),
            pytest.param(more, all_kinds, id="all_kinds"),
        ],
    )


@pytest.fixture
def run(request):
    """In memory, where no disk traffic stalls the array. A failure keeps its folder."""
    folder = Path(tempfile.mkdtemp(prefix="atsfs-history-", dir="/dev/shm"))
    failures = request.session.testsfailed

    def start(settings, faults=None):
        verdict = one_machine.run(settings, folder, faults)
        print(f"{verdict}\nThe records and the daemons' logs are in {folder}, or in the run's evidence")
        return verdict

    yield start
    if request.session.testsfailed == failures:
        shutil.rmtree(folder)
    else:
        keep_folder(folder)


def passed(verdict):
    assert not verdict.violations, str(verdict)
    return verdict.history


def fenced_hosts(history):
    return {fence.target for fence in history.fences}


def assert_suffered(history, kinds):
    assert {*kinds.split(","), "abandon"} - {fault.path for fault in history.faults} == set()


@in_both_mixes(
    OUTAGES,
    "kill,pause,stall_and_tear,stall_and_garble,evict,drop,lose_replies,odd_answers,odd_news,"
    "refuse_for_now,standby,stall_all,pause_array,power_cycle,reconfigure,meddle",
    **eager(4),
)
def test_random_faults_under_load(run, mix, kinds):
    settings = Settings(
        hosts=9, seed=1, seconds=60, fault_gap=1.5, exports=1, resumed_guests=3, **mix
    )
    history = passed(run(settings))
    assert_suffered(history, kinds)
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
    assert_suffered(
        history, "pause,cut,evict,odd_answers,refuse_for_now,stall_all,kill_array,power_cycle"
    )
    assert not mode or history.tally["writes saved without a flush"] > 0
    assert history.tally["images taken from a failed host"] > 0


@in_both_mixes(
    "kill,restart,stall_array,stall_old_sessions,evict,busy,pause_array,kill_array,power_cycle",
    "kill,restart,pause,cut,stall_array,stall_old_sessions,stall_and_garble,lose_replies,"
    "feign_success,busy,stall_flushes,power_cycle,meddle",
    **eager(3),
)
def test_migrations_and_growth_under_compound_faults(run, mix, kinds):
    settings = Settings(
        hosts=8,
        seed=3,
        seconds=50,
        pace=0.01,
        migrating_guests=3,
        compound_faults=8,
        growth_gib=2,
        **mix,
    )
    history = passed(run(settings))
    assert_suffered(history, kinds)
    for what in ("guests migrated", "stale guests resumed", "copies compared", "fences"):
        assert history.tally[what] > 0, what
    assert history.tally["guests migrated without locks"] > 0
    assert history.tally["rightful guests run"] > 0
    writes = collections.Counter(write.file for write in history.by_kind["write"])
    ragged = {write.file for write in history.by_kind["write"] if write.length % 512}
    assert max(writes[file] for file in ragged) >= LAST_VISIT_AT
    assert {read.target for read in history.by_kind["read"]} >= {"pread", "seek", "copy"}
    assert sum(grow.ok for grow in history.by_kind["grow"]) == settings.growth_gib


def test_random_faults_on_an_array_whose_ports_change(run):
    kinds = "change_ports,slow_path,cut,drop,stall_fabric,kill"
    settings = Settings(hosts=6, seed=7, seconds=30, fault_gap=1, paths=2, kinds=kinds, **NO_CACHE)
    assert "alua" in array_profiles.draw(settings)
    assert_suffered(passed(run(settings)), kinds)


ODDITIES = (
    "stall_and_garble,odd_answers,feign_success,refuse_for_now,fail_commands,run_out_of_space,"
    "odd_news,standby,reconfigure,meddle,restart_in_power_cut,change_ports,slow_path,kill,evict,restart"
)


@pytest.mark.parametrize(
    "mix",
    [
        pytest.param({"seed": 9, "keepers": 1, **ONLY_OUTAGES}, id="outages"),
        pytest.param({"seed": 14, "kinds": ODDITIES, "paths": 2, "cache": "protected"}, id="oddities"),
    ],
)
def test_file_exports_under_random_faults(run, mix):
    """Between them, the two runs have every kind of random fault."""
    load = {"file_exports": 1, "migrating_guests": 2, "resumed_guests": 2, "pace": 0.01, **eager(4)}
    settings = Settings(hosts=7, seconds=55, fault_gap=1, **load, **mix)
    history = passed(run(settings))
    assert_suffered(history, settings.kinds.replace("restart_in_power_cut", "stall_flushes"))
    assert [str(violation) for violation in check_open_files(history, None)] == []
    for what in ("fences", "images taken from a failed host", "stale guests resumed"):
        assert history.tally[what] > 0, what
    moves = history.by_kind["moved"]
    assert {move.target for move in moves} == {"with locks", "without locks"}
    assert {tuple(move.result) for move in moves} >= {
        ("file", "file"), ("file", "mount"), ("mount", "file")}


def test_guests_on_file_exports_outlive_kills_and_are_resumed_after_evictions(run):
    load = {"file_exports": 1, "resumed_guests": 6, "pace": 0.01, **eager(2)}
    settings = Settings(hosts=4, seconds=36, keepers=1, **load, **DEFAULTS)
    turns = list(enumerate(2 * settings.names))
    kills = [Fault(2 + turn, "kill", host, 0) for turn, host in turns]
    evictions = [Fault(12 + 2 * turn, "evict", host, 0) for turn, host in turns]
    history = passed(run(settings, kills + evictions))
    assert [str(violation) for violation in check_open_files(history, None)] == []
    assert history.tally["kills that an open file outlived"] > 0
    for way in WAYS_WITH_FILES:
        assert history.tally[f"guests resumed ({way})"] > 0, way


def test_guests_outlive_restarts_in_which_a_silent_array_loses_its_cache(run):
    settings = Settings(
        hosts=3, seconds=16, exports=2, array_profile="all", stale_window=10, **eager(1)
    )
    faults = [
        fault
        for turn in range(4)
        for fault in restart_in_power_cut(2 + 3 * turn, settings.names, window=5)
    ]
    history = passed(run(settings, faults))
    assert [str(violation) for violation in check_exports(history, None)] == []
    assert history.tally["restarts that a guest outlived"] > 0


@in_both_mixes(
    "stall_array,evict,lose_replies,stall_all,kill_array",
    "kill,stall_array,stall_and_tear,odd_news,feign_success,pause_array,reconfigure",
)
def test_random_faults_on_a_volume_that_keeps_running_full(run, mix, kinds):
    settings = Settings(
        hosts=6, seed=2, seconds=45, fault_gap=2.5, fill=0.995, region_size="16M", **mix
    )
    history = passed(run(settings))
    assert_suffered(history, kinds)
    assert any(
        entry.error == "ENOSPC" and entry.host in settings.names for entry in history.entries
    ), "only the inspector, who always fills the volume, found it full"


def test_an_array_that_runs_full_and_fails_commands(run):
    """Nothing else goes wrong, so these faults alone must explain every error and every fence."""
    kinds = "fail_commands,run_out_of_space"
    settings = Settings(
        hosts=6,
        seed=5,
        seconds=45,
        fault_gap=1,
        kinds=kinds,
        exports=1,
        resumed_guests=1,
        **eager(3),
    )
    history = passed(run(settings))
    assert_suffered(history, kinds)
    assert history.tally["ENOSPC from the array"] > 0
    assert any(
        entry.error == "EIO" and history.met_failing_commands(entry) for entry in history.entries
    )


def test_small_files_under_random_faults(run):
    kinds = (
        "kill,pause,cut,evict,restart,drop,lose_replies,fail_commands,run_out_of_space,"
        "kill_array,power_cycle"
    )
    settings = Settings(
        hosts=6, seed=6, seconds=60, fault_gap=1.5, kinds=kinds, exports=1, small_files=1
    )
    history = passed(run(settings))
    assert_suffered(history, kinds)
    for what in (
        "synced appends",
        "attributes read",
        "contested names",
        "directories moved",
        "sections under a lock",
        "calls on a failed handle",
        "checks of the volume in use",
        "holders listed",
    ):
        assert history.tally[what] > 0, what


def test_calls_on_small_files_outlive_kills_that_spare_the_keeper(run):
    """Each kill finds changes held at the array, done or not, whose outcome the next daemon must
    find out. Nothing here excuses an error."""
    settings = Settings(hosts=6, seconds=36, exports=1, keepers=1, small_files=1, **DEFAULTS)
    faults = []
    for turn, host in enumerate(4 * settings.names):
        hold = "stall_replies_to_commits" if turn // settings.hosts % 2 else "stall_old_commits"
        faults += [Fault(2 + turn, hold, host, 0.6), Fault(2.5 + turn, "kill", host, 0)]
    history = passed(run(settings, faults))
    assert not [entry for entry in history.small_file_calls if entry.error in DEAD]
    assert history.tally["kills that an open file outlived"] > 0
    assert any(
        call.kind in (*NAMING, "set") and call.start < kill.start < call.end
        for kill in history.faults
        for call in history.small_file_calls
        if kill.path == "kill" and kill.target == call.host
    )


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
    settings = Settings(hosts=7, overwriters=3, seconds=STALL_SECONDS + 12, pace=0.01, **DEFAULTS)
    history = passed(run(settings, faults))
    released = settings.begin + 4 + STALL_SECONDS
    assert fenced_hosts(history) == {"h0", "h1", "h2"}
    assert {
        handle.opened.host
        for handle in history.handles.values()
        if handle.opened.path.startswith("contested")
        and handle.taken
        and handle.taken.end < released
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
    faults = [Fault(4 + 17 * index, "stall_takeover", f"h{index}", 9) for index in range(4)]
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
            overwriters=1,
            seconds=28,
            stale_window=3,
            format_arguments="--fencing timed --max-io-delay 2s --new-lun",
        ),
        faults,
    )
    assert any(
        "bytes that had been replaced" in violation.text for violation in verdict.violations
    ), str(verdict)


def test_snapshots_and_rollbacks_under_random_faults(run):
    settings = Settings(hosts=4, seed=3, seconds=35, calm=10, fault_gap=2, pace=0.02, snapshots=2, **eager(2))
    history = passed(run(settings))
    assert history.tally["snapshots taken during writes"] > 0 and history.tally["rollbacks"] > 0
    assert history.tally["clones"] > 0
