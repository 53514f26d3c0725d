"""A run directory that is put back from a copy undoes no write, however new the copy is."""

import pytest
from test_restart import new_lab, start_program  # noqa: F401

from lab_host import remove_witness
from processes import wait_until


def open_with_an_unflushed_write(host, program):
    """The checkpoint after a first write would flush it, so this is an overwrite."""
    program.do("f = os.open('image', os.O_RDWR | os.O_CREAT); os.pwrite(f, b'0' * 4096, 0); os.fsync(f)")
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    return program.do("os.pwrite(f, b'O' * 4096, 0)")


@pytest.mark.parametrize("keeper, without_guard", [
    ("lives", None), ("dies", None), ("dies", "older_run_directory_is_not_used")])
def test_old_writes_are_not_sent_over_a_peers(new_lab, start_program, keeper, without_guard):
    host, peer = new_lab(hosts=2, without_guard=without_guard).hosts
    writer = open_with_an_unflushed_write(host, start_program(host))
    copies = {path: path.read_bytes() for path in host.run_directory.iterdir() if path.is_file()}
    writer.do("os.fsync(f); os.close(f)")
    holder = start_program(peer).do("f = os.open('image', os.O_RDWR); os.pwrite(f, b'N' * 4096, 0); os.fsync(f)")
    host.kill_daemon() if keeper == "lives" else host.kill()
    for path, content in copies.items():
        path.write_bytes(content)
    host.start()
    assert holder.ask("os.pread(f, 1, 0)") == (b"O" if without_guard else b"N")


@pytest.mark.parametrize("harm", [None, "an older copy", "no witness"])
def test_no_fsync_vouches_for_a_write_that_was_not_sent_again(new_lab, start_program, harm):
    lab = new_lab(san_options={"no_login_attention": True})
    host = lab.hosts[0]
    writer = open_with_an_unflushed_write(host, start_program(host))
    copy = (host.run_directory / "unflushed").read_bytes()
    writer.do("os.pwrite(f, b'N' * 4096, 0)")
    host.kill_daemon()
    lab.san.fault("power-cut", lose="everything")
    if harm == "an older copy":
        (host.run_directory / "unflushed").write_bytes(copy)
    elif harm:
        remove_witness(host.run_directory)
    host.start()
    assert writer.ask("os.fsync(f) or os.pread(f, 1, 0)") == ("ENOTCONN" if harm else b"N")
    assert ("may be an older copy" in host.log_text()) == bool(harm)

    # It is a host like any other from then on.
    writer = open_with_an_unflushed_write(host, start_program(host))
    host.kill_daemon()
    lab.san.fault("power-cut", lose="everything")
    host.start()
    assert writer.ask("os.fsync(f) or os.pread(f, 1, 0)") == b"O"
