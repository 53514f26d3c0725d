"""Each guard of the export is needed: without it, the test that covers it fails."""

import os
import re
import signal
import subprocess
import sys

import pytest
from processes import ROOT

HOOKS = ROOT / "build-hooks"

# The test, and the expectation in it that must fail. Two are assertions of the test's own disk, and
# for one the crash is what the guard prevents.
UNIT_TESTS = {
    "guest_is_rationed": ("*DoNotKeepTheThread", "most_in_a_turn"),
    "guest_requests_are_bounded": ("*BoundsWhatOneGuestHasRunning", "disk_.running"),
    "guest_writes_are_logged": ("*LogsEveryPageThatItWrites", "client.is_logged(place)"),
    "half_answered_request_is_not_repeated": ("InflightTable.*", "table->recover(shown, 8)"),
    "inflight_requests_are_recovered": ("*NextSessionRepeats*", "wait_for_successes(3)"),
    "paused_guest_keeps_lease": ("*OnlyAStopWithTheDirtyLogOn*", "disk_.claimed"),
    "repeats_come_before_a_stop": ("*AStopWaitsForTheRequests*", "client.collect().size()"),
    "request_is_within_disk": ("*RefusesRequestsOutsideTheDisk", "offset <= size()"),
    "shrunk_memory_is_replaced": ("*SurvivesMemoryThatShrinks*", "SIGBUS"),
    "unanswered_request_unsettles_ring": ("*RingsAreSettledOnly*", "state_at_claim()"),
    "write_through_is_synced": ("*SyncsEachWrite*", "syncs()"),
}

GUEST_TESTS = {
    "core_touches_nothing_of_a_guests": "test_hung_swap and protected",
    "cut_off_settling_is_finished": "test_the_daemon_dies_within_a_hand_over and flushed",
    "backing_file_is_locked_for_its_guest": "test_a_base_is_kept_before_its_guest_has_read_it",
    "old_source_is_refused_its_seek": "test_an_old_source_without_locks_is_neither and blockdev",
    "qemus_lock_is_vouched_for": "test_a_fenced_descriptor_cannot_take_qemus_lock_again",
    "resume_checks_what_was_only_read": "test_nor_is_a_tool_of_qemus_that_had_only_read",
    "guest_shows_a_ticket": "test_target_is_refused_once_the_source and running-drive and another",
    "older_link_is_not_published": "test_a_connection_from_before_its_source_went_on and off",
    "unexported_guest_is_remembered": "test_no_word_admits and unexported",
    "forced_off_guest_is_stopped": "test_such_a_guest_counts_as_stopped",
    "first_change_locks_backing_files": "test_so_does_one_that_a_snapshot_has_made and blockdev",
    "seek_shows_a_source_running_on": "although_nobody_cancels_its_name and left and raw",
    "failed_ticket_is_owed": "fails_the_note_that_its_source_goes_on and True",
    "export_checks_history": "test_an_idle_export_does_not_attach",
    "exports_are_adopted": "test_a_peer_that_keeps_asking",
    "reopened_name_is_the_same_file": "test_a_source_does_not_go_on_with_a_file and runs and off",
    "starting_guest_plugs_nothing_in": "test_a_word_for_its_first_disk_does_not_admit and not off",
    "running_guest_keeps_outsiders_off": "test_no_call_of_another_program and socket",
    "undoing_hides_no_cont": "test_a_save_is_outdated_although_a_write and native-False",
    "socket_serves_no_container": "test_a_container_is_not_exported and qcow2",
    "guests_header_is_noted": "test_a_guest_that_writes_a_header",
    "loaded_running_ring_is_refused": "test_loadvm_is_refused_although_no_daemon_saw",
    "base_is_locked_before_a_read": "test_an_overlay_elsewhere_reads_nothing and 1",
    "former_disk_is_judged": "test_a_disk_that_has_become_a_base and True-True",
    "loaded_snapshot_is_no_boot": "test_a_qemu_that_starts_from_a_snapshot",
    "growth_cuts_no_guests_write": "test_a_growth_does_not_cut_off",
    "migration_keeps_newcomers_out": "test_a_neighbour_of_a_source and boots and blockdev",
    "overwritten_guest_stays_stopped": "test_a_saved_guest_does_not_go_on_after_a_boot and False",
    "older_clone_is_another_history": "test_a_restart_onto_an_older_clone and stop and unused",
    "rejoin_needs_the_same_history": "test_a_running_daemon and unused",
    "restart_checks_lineage": "test_export_stays_dead_after_a_takeover",
    "reused_slot_needs_a_farewell": "test_a_restart_onto_an_older_clone and stop and reused",
    "target_checks_that_rings_settled": "test_unsettled_rings_are_refused",
    "target_without_rings_is_checked": "has_no_rings_yet and source and writes",
    "waiting_export_keeps_overlays_out": "test_no_overlay_starts_on_the_fenced_host and vhost",
    "restart_record_names_its_lun": "test_a_clone_with_another_serial",
    "paused_source_draws_a_ticket": "test_target_is_refused_once_the_source and paused-vhost",
    "reset_during_a_copy_keeps_the_ticket": "resets_its_disk_during_the_copy",
    "ring_shows_its_ticket": "test_a_saved_guest_is_restored_until_its_disk_changes_and_then",
    "rings_fit_their_snapshot": "test_only_the_memory_of_its_moment_runs and later",
    "export_respects_local_locks": "test_second_guest_is_refused and vhost-raw-vhost",
}


def run_without(guard, command):
    environment = {name: value for name, value in os.environ.items() if "XDIST" not in name}
    environment |= {"ATSFS_REMOVE_GUARD": guard, "ATSFS_BIN": str(HOOKS / "bin")}
    return subprocess.run(command, env=environment, cwd=ROOT, capture_output=True, text=True)


@pytest.mark.parametrize("guard", UNIT_TESTS)
def test_unit_test_needs(guard):
    test, failure = UNIT_TESTS[guard]
    command = [HOOKS / "tests/atsfs_vhost_test", f"--gtest_filter={test}"]
    assert "[  PASSED  ] 1 test." in run_without("", command).stdout
    done = run_without(guard, command)
    ending = signal.Signals(-done.returncode).name if done.returncode < 0 else ""
    assert done.returncode != 0 and failure in done.stdout + done.stderr + ending


@pytest.mark.parametrize("guard", GUEST_TESTS)
def test_guest_test_needs(guard, tmp_path):
    done = run_without(guard, [sys.executable, "-m", "pytest", "tests/guests", "--tb=line",
                               "--basetemp", tmp_path, "-k", GUEST_TESTS[guard]])
    assert "1 failed" in done.stdout and re.search("assert|DID NOT RAISE", done.stdout), done.stdout
