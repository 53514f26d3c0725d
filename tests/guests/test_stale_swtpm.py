"""A fenced host's swtpm must not replace the state that the recovered VM has saved since."""

import socket
import struct

from test_lost_domains import PATIENCE, keeps, make_site
from test_recovered_tpms import share_the_states, swtpm_runs_as_root

from known_issues import expect, known_issue
from processes import wait_until

__all__ = ["make_site", "swtpm_runs_as_root"]
TPM = "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>"
BUS = """<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'><arg value='-qtest'/>
  <arg value='unix:/var/lib/libvirt/qemu/bus,server=on,wait=off'/>
  <arg value='-qtest-log'/><arg value='none'/></commandline>"""
TIS = 0xFED40000


def ask_tpm(host, tag, code, body):
    """As a guest's driver does. Returns the TPM's response code."""
    with socket.socket(socket.AF_UNIX) as bus:
        bus.settimeout(PATIENCE)
        bus.connect(str(host.own / "var/lib/libvirt/qemu/bus"))
        replies = bus.makefile()

        def do(line):
            bus.sendall(line.encode() + b"\n")
            return int((replies.readline().split() + ["0"])[1], 16)
        do(f"writeb {TIS} 2")
        do(f"writeb {TIS + 0x18} 0x40")
        for byte in struct.pack(">HII", tag, 10 + len(body), code) + body:
            do(f"writeb {TIS + 0x24} {byte}")
        do(f"writeb {TIS + 0x18} 0x20")
        wait_until(lambda: do(f"readb {TIS + 0x18}") & 0x10, "the TPM's answer", PATIENCE)
        answer = bytes(do(f"readb {TIS + 0x24}") for _ in range(10))
        do(f"writeb {TIS + 0x18} 0x40")
        replies.close()
        return int.from_bytes(answer[6:], "big")


def define(host, index):
    return ask_tpm(host, 0x8002, 0x12A, struct.pack(">IIIHBHHHIHIHH", 0x40000001, 9, 0x40000009, 0, 0, 0, 0,
                                                    14, index, 0xB, 0x00020002, 0, 8))


def has(host, index):
    code = ask_tpm(host, 0x8001, 0x169, struct.pack(">I", index))
    assert code in (0, 0x18B), hex(code)
    return code == 0


def start_up(host):
    """The firmware does nothing, so that the test has the TPM to itself."""
    assert ask_tpm(host, 0x8001, 0x144, bytes(2)) == 0


def start_with_a_tpm(site, old):
    share_the_states(site)
    (site.scratch / "halts").write_bytes(b"\xf4" * 2**17)
    xml = site.xml(old, firmware=f"<loader type='rom'>{site.scratch}/halts</loader>").read_text()
    old.virsh("define", site.file_with(xml.replace("</devices>", TPM + "</devices>" + BUS)))
    old.virsh("start", "vm")
    wait_until(lambda: keeps(old), "its XML", PATIENCE)
    start_up(old)
    assert define(old, 0x1000001) == 0


@known_issue("its lock has ended, so its swtpm cannot be resumed")
def test_a_resumed_guest_keeps_a_tpm_whose_state_is_a_directory(make_site):
    site = make_site(2)
    host = site.hosts[0]
    start_with_a_tpm(site, host)
    site.fence(host)
    assert "resumed" in site.lab.atsfs("resume", host.host.mount, check=False).stdout
    expect(define(host, 0x1000002) == 0, "its TPM fails")


def test_a_fenced_guests_tpm_does_not_replace_the_state(make_site):
    site = make_site(2)
    old, new = site.hosts
    start_with_a_tpm(site, old)
    old.host.pause()
    said = site.vm(new, "recover", "h0").stdout
    old.host.resume()
    assert said == "vm: started\n"
    old.host.wait_for_rejoin()
    start_up(new)
    assert has(new, 0x1000001) and define(new, 0x1000002) == 0
    assert define(old, 0x1000003) != 0
    old.virsh("destroy", "vm")
    new.virsh("destroy", "vm")
    new.virsh("start", "vm")
    start_up(new)
    assert [has(new, index) for index in (0x1000001, 0x1000002, 0x1000003)] == [True, True, False]
