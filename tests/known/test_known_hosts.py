"""Open bugs in the life of a daemon: restarts and stops."""

from cast import outcome

from known_issues import expect, known_issue

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"


@known_issue("only the daemon and its keeper hold the mount")
def test_open_files_outlive_both_daemon_and_keeper(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.restart()
    expect(outcome(guest, SAVE) is None, "the guest got an error")
