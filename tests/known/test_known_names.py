"""Open bugs of keys and resets."""

import shutil

from cast import comes_true
from kernel_host import NAME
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


@known_issue("only a session with a key can remove one, and a boot has new initiator names")
def test_a_host_boots_although_dead_hosts_keys_fill_the_lun(cast):
    lab = cast.lab(hosts=1)
    (host,) = lab.hosts
    host.remove()
    shutil.rmtree(host.run_directory, ignore_errors=True)
    lab.san.options.append(f"--max-registrations={len(lab.san.status()['registrations'])}")
    lab.san.restart()
    host.start(wait=False)
    assert comes_true(lambda: host.is_mounted() or "no room for the key" in host.log_text(), 120)
    has_mounted = host.is_mounted()
    host.kill()
    expect(has_mounted, "it has no room for a key")
