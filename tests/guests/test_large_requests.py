"""UEFI's driver heeds no limit that a disk states, and asks for a whole file in one descriptor."""

import os

from cast import create
from front_end import BUFFER, READ, WRITE, FrontEnd

from mounted import GiB, MiB


def front_end_for(lab, memory):
    image, socket = lab.hosts[0].mount / "disk", lab.directory / "socket"
    create(image)
    os.truncate(image, 2 * GiB)
    lab.atsfs("export", image, "--socket", socket)
    return FrontEnd(str(socket), size=BUFFER + memory)


def test_a_kernel_of_40_mib_is_written_and_read_in_one_request(make_lab):
    kernel = os.urandom(40 * MiB)
    guest = front_end_for(make_lab(hosts=1), len(kernel))
    guest.memory[BUFFER:] = kernel
    assert guest.succeeds(WRITE, length=len(kernel), offset=MiB)
    guest.memory[BUFFER:] = bytes(len(kernel))
    assert guest.succeeds(READ, length=len(kernel), offset=MiB)
    is_the_kernel = guest.memory[BUFFER:] == kernel
    assert is_the_kernel


def test_a_request_of_more_than_a_gib_fails_and_the_next_is_served(make_lab):
    guest = front_end_for(make_lab(hosts=1), GiB + MiB)
    assert not guest.succeeds(READ, length=GiB + 512)
    assert guest.succeeds(READ, length=512)
