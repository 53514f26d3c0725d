"""Open bugs of keys and resets."""

from kernel_host import NAME
from test_keys_of_the_last_boot import boot_again, lab_with_a_full_lun
from test_known_kernel_devices import array, mapped

from known_issues import expect, known_issue

WRITE = "dd if=/dev/urandom of=/mnt/disk bs=4k count=1 oflag=direct conv=notrunc,fsync"


@known_issue("the kernel does not say whether a write that it failed was sent before our reset")
def test_a_takeover_beside_a_write_on_kernel_paths_resets_the_lun_once(cast):
    def resets():
        return len({event["command"] for event in lab.san.audit() if event.get("op") == "management"})

    lab = array(cast, portals=1)
    host = mapped(cast, lab)
    assert host.start()
    victim = lab.add_host()
    victim.kill()
    host.run(WRITE)
    block = lab.json("inspect", lab.url, "root", "/disk")["records"][0]["fields"]["entries"]["0"]
    stall = lab.san.fault("stall", host=NAME, op="write", sectors=f"{block * 2048}+8", count=1, where="inside")
    host.run(f"{WRITE} 2> /dev/null & writer=$!")
    lab.san.wait_until_held()
    before = resets()
    host.run(f"atsfs evict /mnt {victim.name}")
    lab.san.clear(stall)
    host.run("wait $writer")
    expect(resets() - before <= 1, "its own reset led to another")


@known_issue("such an array lists no ISID, so a live twin would not notice the login that takes its key")
def test_a_host_boots_although_keys_of_whole_names_fill_the_lun(cast):
    lab, host = lab_with_a_full_lun(cast, reservations="initiator")
    boot_again(lab, host)
    has_mounted = host.is_mounted()
    host.kill()
    expect(has_mounted, "it has no room for a key")
