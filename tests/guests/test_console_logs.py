"""A domain whose console is logged beside its disk migrates, and its log goes on."""

import pytest
from test_lost_domains import PATIENCE, make_site

from processes import wait_until

__all__ = ["make_site"]


@pytest.mark.parametrize("serial", ["<serial type='null'><log file='{}' append='off'/></serial>",
                                    "<serial type='file'><source path='{}'/></serial>"], ids=["log", "file"])
def test_it_migrates_there_and_back(make_site, serial):
    site = make_site(2)
    first, second = site.hosts
    device = serial.format(site.volume / "console.log")
    first.virsh("create", site.file_with(site.xml(first).read_text().replace("</devices>", device + "</devices>")))

    def prints(host, letter):
        site.wait_until_marked(host)
        host.virsh("qemu-monitor-command", "vm", "--hmp", f"o /b 0x3f8 {ord(letter)}")
        wait_until(lambda: letter in (host.host.mount / "console.log").read_text(), "its output", PATIENCE)

    prints(first, "A")
    assert not site.migrate(first, second)
    prints(second, "B")
    assert not site.migrate(second, first)
    prints(first, "C")
    assert (first.host.mount / "console.log").read_text() == "ABC"
