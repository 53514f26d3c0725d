"""ALUA on a kernel device, where Linux's own handler takes the array's notices."""

from kernel_host import NAME, KernelHost
from processes import wait_until

SECTORS = 56  # no write but those to the image has this length
WRITE = f"dd if=/dev/urandom of=/mnt/image bs={SECTORS * 512} count=16 conv=fsync status=none"


def test_ports_are_followed_through_failover_and_failback(make_lab, tmp_path):
    lab = make_lab(hosts=0, size="16G", grace="60s", stale_window="60s",
                   san_options={"portals": 2, "alua": "announced"})
    host = KernelHost(tmp_path, modules=["scsi_dh_alua"])

    def portals_written_through():
        earlier = len(list(lab.san.audit()))
        host.run(WRITE)
        return {event["portal"] for event in list(lab.san.audit())[earlier:]
                if event.get("op") == "write" and event["ranges"][0][1] == SECTORS}

    def states():
        return [path["state"] for path in host.json("status", "/mnt")["daemon"]["paths"]]

    with host.guest:
        host.guest.wait_until_ready()
        for url in lab.san.urls:
            host.log_in(url)
        host.make_map()
        assert host.run("cat /sys/block/sda/device/dh_state").strip() == "alua"
        lab.san.fault("standby", portal=2)
        assert host.start()
        assert states() == ["optimised", "standby"]
        for portal, state in [(1, "standby"), (2, "non-optimised"), (1, "non-optimised")]:
            lab.san.clear()
            lab.san.fault("transitioning", seconds=0.5)
            lab.san.fault(state, portal=portal)
            host.run(WRITE)
            expected = [state if each == portal else "optimised" for each in (1, 2)]
            wait_until(lambda: states() == expected, f"the paths to be {expected}", 120)
            assert portals_written_through() == {3 - portal}, host.log()
        host.stop()
    assert lab.san.counters()[NAME]["management"]["commands"] == 0
    lab.check()
