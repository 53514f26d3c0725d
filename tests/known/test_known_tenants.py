"""Open bugs by which one tenant or user harms others. Those that would harm the machine are shown small."""

import time

import pytest
from cast import outcome
from tenants import locked_page, own_image

from known_issues import expect, known_issue
from mounted import MiB


@known_issue("an answer that waits for a page keeps its buffer")
def test_many_reads_into_a_locked_page_hold_up_no_other_user(cast):
    lab = cast.lab(hosts=1, mount_options=["--workers", "0"])
    host, = lab.hosts
    paths = [str(own_image(host, name)) for name in "abc"]
    neighbour = cast.holder(host.mount / "neighbour").do("os.write(f, bytes(MiB))")
    with locked_page(cast, lab) as program:
        program.do(f"kept = hold_read_buffers(pages, {paths})")
        time.sleep(1)
        expect(outcome(neighbour, "os.pread(f, MiB, 0)", seconds=5) is None, "another user's read waits")


@pytest.mark.alone
@known_issue("requests whose answers wait for a page keep their room in the backlog")
def test_many_reads_behind_a_locked_page_hold_up_no_other_users_write(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    image = own_image(host, "image")
    neighbour = cast.holder(host.mount / "neighbour").do("os.write(f, bytes(MiB))")
    with locked_page(cast, lab) as program:
        program.do(f"f = os.open('{image}', os.O_RDONLY | os.O_DIRECT); requests = Requests(20000, 65536)")
        program.do("for _ in range(16): requests._submit(READ, f, address_of(pages), 4096, 0)")
        outcome(program, "for _ in range(19000): requests.submit(READ, f, 0)")
        time.sleep(2)
        expect(outcome(neighbour, "os.pwrite(f, bytes(4096), 0)", seconds=5) is None, "another user's write waits")
