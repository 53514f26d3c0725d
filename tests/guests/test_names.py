"""Whom a successor's name lets in, whom it keeps out, and for how long."""

import time

from bare_qemu import blockdev, drive
from cast import comes_true, create, name_successor, peek
from libvirt_host import LibvirtHost

from lab_host import RESTART
from mounted import MiB, run
from processes import wait_until

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"
DOMAIN = """
<domain type='qemu'><name>guest</name><memory unit='MiB'>32</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os>
  <devices><disk type='file' device='disk'><driver name='qemu' type='raw' cache='none'/>
    <source file='{}/disk'/><target dev='vda' bus='virtio'/></disk></devices>
</domain>
"""


def images(lab, format="raw"):
    """One new image, as each host sees it."""
    create(lab.hosts[0].mount / "disk", format)
    return [host.mount / "disk" for host in lab.hosts]


def writing(guest, letter="A", offset=MiB):
    assert guest.writes(letter, offset)
    return guest


def migrated(cast, source, disk):
    target = cast.target(disk)
    assert source.migrates_to(target)
    return target


def test_a_renamed_source_cannot_read_its_targets_blocks(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off"), "-name", "vm,process=vm100"))
    name_successor(lab, there)
    writing(migrated(cast, source, blockdev(there, locking="off")), "B")
    assert not source.reads("B", MiB)


def test_a_name_does_not_let_truncate_empty_a_running_guests_disk(cast):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    run("truncate", "-s", "0", there, check=False, timeout=120)
    assert peek(there, MiB) == b"A", "the disk is empty"


def test_a_name_does_not_let_in_a_guest_that_is_started_afresh(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    assert not cast.qemu(blockdev(there, locking="off")).writes("B", MiB)
    writing(source, "C")


def test_a_reader_on_a_third_host_does_not_take_a_named_image(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(drive(here)))
    name_successor(lab, there)
    target = cast.target(drive(there), "-S")
    target.qmp("migrate-set-capabilities", capabilities=[{"capability": "late-block-activate", "state": True}])
    assert source.migrates_to(target)  # which has not claimed the image yet
    cast.holder(third, "os.O_RDONLY").ask("set_lock(f, fcntl.F_RDLCK, QEMU_FORBIDS_WRITERS)")
    target.qmp("cont")
    assert target.status() == "running", "the migration has completed, and the guest cannot run"


def test_a_name_outlives_a_restart_of_the_named_host(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    for _ in range(3):
        lab.hosts[1].kill_daemon(RESTART).start()
    target = cast.target(blockdev(there, locking="off"))
    assert source.migrates_to(target)
    assert target.writes("B", MiB), "the migrated guest cannot write"


def test_a_dead_sources_name_does_not_fail_a_guest_on_a_third_host(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    lab.hosts[0].kill()
    lab.atsfs("evict", lab.hosts[2].mount, "h0")
    assert cast.qemu(blockdev(third, locking="off")).writes("B", MiB), "the new guest cannot write"


def test_a_guest_whose_old_source_lingered_can_write_after_a_second_name(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    guest = cast.target(blockdev(there, locking="off"))
    assert source.migrates_to(guest)
    lab.atsfs("handoff", third, "--here", "--name-only", check=False)
    source.quit()
    time.sleep(1)
    assert guest.writes("B", MiB), "the running guest cannot write"


def test_a_tools_brief_lock_does_not_defeat_a_later_name(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    run("qemu-img", "resize", "-f", "raw", here, "1G", timeout=120)
    writing(source)
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking="off"))
    assert source.migrates_to(target)
    assert target.writes("B", MiB), "the migrated guest cannot write"


def test_a_migration_outlasts_slow_flushes(cast):
    lab = cast.lab(grace="100s")
    here, there = images(lab, "qcow2")
    source = writing(cast.qemu(drive(here, "qcow2")))
    target = cast.target(drive(there, "qcow2"))
    lab.san.fault("slow", op="flush", delay="2500ms")
    source.migrates_to(target)
    assert comes_true(lambda: "running" in (source.status(), target.status()), 30), "the guest runs nowhere"


def test_a_name_holds_for_a_minute_although_its_host_has_just_restarted(cast):
    lab = cast.lab()
    host, peer = lab.hosts

    def field(name, *what):
        return lab.json("inspect", lab.url, *what)["records"][0]["fields"][name]

    time.sleep(15)
    peer.kill_daemon(RESTART).start()  # which leaves a free slot with that many heartbeats
    source = cast.holder(host.mount / "image").do(SAVE)
    name_successor(lab, peer.mount / "image")
    cast.holder(peer.mount / "image", "os.O_RDONLY")
    beats = field("beats", "slot", host.name)
    wait_until(lambda: field("beats", "slot", host.name) != beats, "the source to read the slots")
    peer.kill_daemon(RESTART).start()
    source.do("os.close(f)")
    time.sleep(2)
    left = field("successor_deadline", "lease", "/image") - field("beats", "slot", peer.name)
    assert left < 65, f"the name holds for {left} heartbeats more"


def test_libvirt_migrates_the_definition_of_a_domain_that_is_shut_off(cast):
    lab = cast.lab(mount_options=["--subtype", "glusterfs"])
    volume, definition = lab.directory / "vms", lab.directory / "guest.xml"
    volume.mkdir()
    create(lab.hosts[0].mount / "disk")
    definition.write_text(DOMAIN.format(volume))
    source, target = (cast.enter_context(LibvirtHost(host, volume)) for host in lab.hosts)
    source.wait_until_ready()
    target.wait_until_ready()
    source.virsh("define", definition)
    done = source.attempt("migrate", "--offline", "--persistent", "--undefinesource", "guest", target.uri)
    assert done.returncode == 0, done.stderr
    target.virsh("start", "guest")
