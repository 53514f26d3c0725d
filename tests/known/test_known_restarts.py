"""What a restart or a stop of the daemon still cuts short, or waits for."""

import subprocess

from filesystem.test_mending import spoil
from known_issues import expect, known_issue
from processes import program, wait_until
from test_known_bad_sectors import sectors
from test_one_bad_page import copied_image


@known_issue("the mark of a probe is not saved for the next daemon")
def test_a_probe_finds_the_end_of_a_deleted_file_after_a_restart(cast):
    host, peer = cast.lab().hosts
    (peer.mount / "disk").write_bytes(b"header")
    probe = cast.holder(host.mount / "disk", "os.O_NONBLOCK", name="libvirtd")
    other = cast.holder(host.mount / "disk", "os.O_RDONLY")
    host.kill_daemon().start()
    (peer.mount / "disk").unlink()
    wait_until(lambda: other.ask("os.fstat(f).st_nlink") == "ESTALE", "the file to be freed", 120)
    answer = probe.ask("len(os.pread(f, 512, 0))")
    expect(answer == 0, f"its read: {answer}")


@known_issue("the command does not ask the next daemon again")
def test_a_repair_on_a_mountpoint_goes_on_through_a_restart(cast):
    lab = cast.lab(hosts=1, size="4G")
    host, = lab.hosts
    lab.atsfs("protect", copied_image(lab))
    for sector in sectors(lab, "root", "/image"):
        lab.san.fault("stall", host=host.name, op="write", sectors=f"{sector}+8", existing=True)
    spoil(lab, "root", "/image")
    repair = subprocess.Popen([program("atsfs"), "check", host.mount, "--repair", "--yes"])
    cast.callback(repair.wait)
    cast.callback(repair.kill)
    lab.san.wait_until_held()
    host.kill_daemon()
    lab.san.clear()
    host.start()
    expect(repair.wait(120) == 0, "it ended early")
