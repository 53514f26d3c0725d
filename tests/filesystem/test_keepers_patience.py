"""How long open files wait for a daemon by default."""

from cast import outcome

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"


def test_open_files_wait_for_a_daemon_for_half_a_minute(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.kill_daemon()
    assert outcome(guest, SAVE, seconds=30) == "no answer"
    host.start()
    assert guest.answer() is None


def test_they_fail_once_the_stale_window_has_passed(cast):
    host, = cast.lab(hosts=1, stale_window="35s").hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.kill_daemon()
    assert outcome(guest, SAVE, seconds=25) == "no answer"
    assert guest.has_answered(60) and guest.answer() in ("ENOTCONN", "ECONNABORTED")
