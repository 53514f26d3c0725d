"""Open bugs in the life of a daemon: restarts and stops."""

from cast import outcome
from stuck_notice import export_with_a_stuck_notice

from known_issues import expect, known_issue

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"


@known_issue("nobody is left to abort the connection, and no signal ends the child's wait")
def test_a_file_export_gives_errors_before_a_killed_keeper_is_replaced(cast):
    host, reader = export_with_a_stuck_notice(cast)
    host.kill()
    expect(outcome(reader, "os.pread(f, 1, 0)", seconds=8) != "no answer", "a read hangs")


@known_issue("only the daemon and its keeper hold the mount")
def test_open_files_outlive_both_daemon_and_keeper(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.restart()
    expect(outcome(guest, SAVE) is None, "the guest got an error")
