"""The first day on an imitation of each family of arrays: qualify, format, a guest, and a takeover."""

import pytest
from array_families import FAMILIES
from machines import VHOST

from lab import Lab
from processes import wait_until

NAMES = [f"iqn.2027-01.com.example:h{number}" for number in range(3)]  # the last is the administrator's
LARGE = bytes(range(256)) * 8192


@pytest.mark.parametrize("name", FAMILIES)
def test_a_guest_goes_through_a_takeover(make_fleet, monkeypatch, name):
    family = FAMILIES[name]
    goes_by_names = "strangers" in family.options
    first, second, tool = (["--initiator-name", each] * goes_by_names for each in NAMES)

    def qualify_and_format(lab):
        lab.san.start()
        lab.url = ",".join(lab.san.urls)
        for kind, portal in family.faults:
            lab.san.fault(kind, portal=portal)
        lab.atsfs("qualify", lab.url, *tool, "--registrations", 8, *family.format_options[:2])
        lab.atsfs("format", lab.url, *tool, "--stale-window", "6s", *family.format_options)
        return lab

    monkeypatch.setattr(Lab, "start", qualify_and_format)
    admitted = [f"--admit={each}" for each in NAMES if goes_by_names]
    fleet = make_fleet(cache="protected", mount_options=family.mount_options,
                       san_options={"portals": 2, "arguments": admitted, **family.options})
    lab = fleet.lab
    victim, survivor = lab.add_host(options=first), lab.add_host(options=second)
    fleet.create_image(VHOST)
    (victim.mount / "large").write_bytes(LARGE)
    guest = fleet.wake(victim, VHOST).start_load()

    guest.process.kill()
    victim.kill()
    guest.kill()
    wait_until(lambda: survivor.counters()["takeovers"], "the takeover")
    again = fleet.wake(survivor, VHOST)
    again.verify(guest.synced())
    again.kill()
    assert (survivor.mount / "large").read_bytes() == LARGE
    lab.stop_hosts()
    lab.atsfs("check", lab.url, *tool)
