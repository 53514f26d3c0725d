"""No guest starts on a file that has lost its name, where all that it saved would be lost."""

import os

from machines import VHOST
from mounted import opened
from processes import wait_until


def test_a_socket_refuses_a_guest_whose_image_was_replaced_before_it_ran(make_fleet):
    fleet = make_fleet(hosts=1)
    image = fleet.create_image(VHOST)
    with opened(image, os.O_RDONLY):
        machine = fleet.launch(fleet.lab.hosts[0], VHOST, arguments=["-S"])
        machine.status()
        fleet.create_image(VHOST, "restored").rename(image)
        machine.qmp("cont")
        wait_until(lambda: machine.export()["state"] in ("serving", "refused"), "its claim", seconds=120)
        assert "deleted or replaced" in (machine.export()["problem"] or "")
