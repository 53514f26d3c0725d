"""A run directory that is put back from a copy undoes no write, however new the copy is."""

import sys

import pytest
from test_restart import new_lab, start_program  # noqa: F401

from lab_host import RESTART, remove_witness
from processes import wait_until

WITHOUT_SEGMENTS = """#!{python}
import ctypes, os, sys
libc, CLONE_NEWIPC = ctypes.CDLL(None), 0x08000000
assert libc.unshare(CLONE_NEWIPC) == 0
while libc.shmget(0, 1, 0o400) >= 0: pass
os.execv({program!r}, [{program!r}, *sys.argv[1:]])
"""


def open_with_an_unflushed_write(host, program):
    """The checkpoint after a first write would flush it, so this is an overwrite."""
    program.do("f = os.open('image', os.O_RDWR | os.O_CREAT); os.pwrite(f, b'0' * 4096, 0); os.fsync(f)")
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    return program.do("os.pwrite(f, b'O' * 4096, 0)")


def wait_for_a_change(host, copy):
    """Each heartbeat makes one. The witness follows the file, so it has seen the first by the second."""
    for _ in range(2):
        wait_until(lambda: (host.run_directory / "unflushed").read_bytes()[:8] != copy[:8], "a heartbeat")
        copy = (host.run_directory / "unflushed").read_bytes()


@pytest.mark.parametrize("keeper, without_guard", [
    ("lives", None), ("dies", None), ("dies", "older_run_directory_is_not_used")])
def test_old_writes_are_not_sent_over_a_peers(new_lab, start_program, keeper, without_guard):
    host, peer = new_lab(hosts=2, without_guard=without_guard).hosts
    writer = open_with_an_unflushed_write(host, start_program(host))
    copies = {path: path.read_bytes() for path in host.run_directory.iterdir() if path.is_file()}
    writer.do("os.fsync(f); os.close(f)")
    holder = start_program(peer).do("f = os.open('image', os.O_RDWR); os.pwrite(f, b'N' * 4096, 0); os.fsync(f)")
    wait_for_a_change(host, copies[host.run_directory / "unflushed"])
    host.kill_daemon() if keeper == "lives" else host.kill()
    for path, content in copies.items():
        path.write_bytes(content)
    host.start()
    assert holder.ask("os.pread(f, 1, 0)") == b"N"
    assert ("may be an older copy" in host.log_text()) == (not without_guard)


@pytest.mark.parametrize("harm", [None, "an older copy", "no spare witness"])
def test_a_guest_goes_on_with_its_writes_unless_the_run_directory_is_older(new_lab, start_program, harm):
    lab = new_lab(san_options={"no_login_attention": True})
    host = lab.hosts[0]
    writer = open_with_an_unflushed_write(host, start_program(host))
    copy = (host.run_directory / "unflushed").read_bytes()
    writer.do("os.pwrite(f, b'N' * 4096, 0)")
    wait_for_a_change(host, copy)
    host.kill_daemon()
    lab.san.fault("power-cut", lose="everything")
    if harm == "an older copy":
        (host.run_directory / "unflushed").write_bytes(copy)
    elif harm:
        remove_witness(host.run_directory)
    host.start()
    is_old = harm == "an older copy"
    assert writer.ask("os.fsync(f) or os.pread(f, 1, 0)") == ("ENOTCONN" if is_old else b"N")
    assert ("may be an older copy" in host.log_text()) == is_old

    # It is a host like any other from then on.
    writer = open_with_an_unflushed_write(host, start_program(host))
    host.kill_daemon()
    lab.san.fault("power-cut", lose="everything")
    host.start()
    assert writer.ask("os.fsync(f) or os.pread(f, 1, 0)") == b"O"


@pytest.mark.parametrize("without_guard", [None, "keeper_holds_the_witness"])
def test_restarts_need_no_spare_witness(new_lab, start_program, without_guard):
    host, = new_lab(without_guard=without_guard).hosts
    writer = open_with_an_unflushed_write(host, start_program(host))
    for _ in range(2):
        remove_witness(host.run_directory)
        host.kill_daemon(RESTART).start()
    assert writer.ask("os.fsync(f) or os.pread(f, 1, 0)") == ("ENOTCONN" if without_guard else b"O")


@pytest.mark.parametrize("witness", ["spare", "keeper", None])
def test_an_older_copy_is_refused_with_either_witness_or_none(new_lab, witness):
    host, = new_lab().hosts
    remove_witness(host.run_directory)
    host.kill_daemon(RESTART).start()  # which makes another
    copy = (host.run_directory / "unflushed").read_bytes()
    wait_for_a_change(host, copy)
    host.kill_daemon() if witness == "keeper" else host.kill()
    if witness != "spare":
        remove_witness(host.run_directory)
    (host.run_directory / "unflushed").write_bytes(copy)
    assert "may be an older copy" in host.start().log_text()


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_with_no_keeper_the_spare_vouches_for_the_run_directory(new_lab, ending):
    host, = new_lab().hosts
    remove_witness(host.run_directory)
    host.kill_daemon(RESTART).start()  # which makes another
    (host.mount / "image").write_bytes(b"A")
    getattr(host, ending)()
    assert "no guest goes on" not in host.start().log_text()


def test_a_host_that_can_make_no_system_v_memory_restarts_and_outlasts_a_stop(new_lab, start_program):
    lab = new_lab()
    host, = lab.hosts
    host.stop()
    remove_witness(host.run_directory)
    wrapper = lab.directory / "without-segments"
    wrapper.write_text(WITHOUT_SEGMENTS.format(python=sys.executable, program=str(host.program)))
    wrapper.chmod(0o755)
    host.program = str(wrapper)
    writer = open_with_an_unflushed_write(host.start(), start_program(host))
    host.kill_daemon(RESTART).start()
    assert writer.ask("os.fsync(f) or os.pread(f, 1, 0)") == b"O"
    writer.do("os.close(f)")
    host.stop()
    earlier = host.log_text()
    assert "no guest goes on" not in host.start().log_text().removeprefix(earlier)
