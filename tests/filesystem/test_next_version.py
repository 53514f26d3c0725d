"""The next release takes over from this one under its guests, and this one does not take over from that."""

import os
from pathlib import Path

from filesystem.test_restart import QEMU, RESTART, install_next_version, start_program  # noqa: F401
from history.clients import relay
from mounted import KiB, MiB
from operations.test_limit import Exported


def test_a_later_version_goes_on_with_open_files_and_sockets(make_lab, start_program, tmp_path):  # noqa: F811
    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    earlier, data = host.program, os.urandom(4 * KiB)
    later = install_next_version(earlier, tmp_path / "atsfs", ["saved_state_version"])
    (host.mount / "disk").write_bytes(bytes(MiB))
    caller = start_program(host).do(QEMU)
    with Exported(lab, host.mount / "disk") as disk:
        disk.perform(relay.WRITE, 0, len(data), data)
        for program in (later, earlier):
            host.program = program
            host.kill_daemon(RESTART).start()
            assert Path(f"/proc/{host.pid}/exe").samefile(later) and host.state()["saved_state_version"] == 999
            assert caller.ask("os.write(image, b'x')") == 1
            assert disk.perform(relay.READ, 0, len(data)) == data
    assert "the earlier atsfs goes on" in host.log_text()
