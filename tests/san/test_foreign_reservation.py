"""A command that is given the URL of another cluster's LUN leaves it alone."""

import subprocess

import pytest
from raw_initiator import GOOD, REGISTER, RESERVE, TEST_UNIT_READY, Initiator

from processes import program
from san import San


@pytest.mark.parametrize("command", ["check", "hosts", "check --repair"])
def test_no_command_registers_under_a_foreign_reservation(tmp_path, command):
    with San(tmp_path, size="1G") as san:
        owner = Initiator(san.url, "foreign")
        owner.run(TEST_UNIT_READY)
        assert owner.reserve_out(REGISTER, 0, 0x1234) == owner.reserve_out(RESERVE, 0x1234) == GOOD
        result = subprocess.run([program("atsfs"), *command.split(), san.url], text=True,
                                stdin=subprocess.DEVNULL, capture_output=True, timeout=120)
        assert "something other than atsfs" in result.stderr
        assert [key["host"] for key in san.status()["registrations"]] == ["foreign"]
