"""What a manager such as Proxmox does with a QEMU that has no locks, and whose disk is a file export."""

import os

import pytest
from bare_qemu import blockdev
from cast import create, fence, peek, vouch
from mounted import GiB, MiB, run
from test_loaded_state import LOADSTATE


class Vm:
    def __init__(self, cast, hosts=2, **options):
        self.cast, self.lab = cast, cast.lab(hosts=hosts, **options)
        self.hosts = self.lab.hosts
        create(self.hosts[0].mount / "disk")
        for host in self.hosts:
            self.lab.atsfs("export", host.mount / "disk", "--file", host.directory / "disk", "--hold")

    def start(self, host, *arguments):
        self.last_host = host
        return self.cast.qemu(blockdev(host.directory / "disk", locking="off"), *arguments)

    def migrate(self, guest, host, *arguments):
        vouch(self.lab, host.mount / "disk", "--from", self.last_host.name)
        target = self.start(host, "-incoming", "defer", *arguments)
        assert guest.migrates_to(target)
        guest.quit()
        return target

    def ticket(self, path):
        return self.lab.atsfs("ticket", path).stdout.strip()

    def admits(self, host, ticket, name="disk"):
        done = self.lab.atsfs("handoff", host.mount / name, "--here", "--ticket", ticket, check=False)
        assert done.returncode == 0 or "has changed since" in done.stderr
        return done.returncode == 0

    def snapshot(self, verb, host, name="disk@one"):
        self.lab.atsfs("snapshot", verb, host.mount / name)


def plug_in(guest, path, name, **options):
    return guest.qmp("blockdev-add", **{"node-name": name, "driver": "file", "filename": str(path), "locking": "off"},
                     **options)


def use(guest, node, request):
    seen = guest._output.stat().st_size
    said = guest.qmp("human-monitor-command", **{"command-line": f'qemu-io {node} "{request} 0 4k"'})
    said += guest._output.read_text()[seen:]
    return "4096/4096" in said and "failed" not in said


def test_a_snapshots_memory_fits_from_its_rollback_until_the_next_write(cast):
    vm = Vm(cast)
    here, there = vm.hosts
    guest = vm.start(here)
    for name, letter in (("disk@one", "A"), ("disk@two", "B")):
        assert guest.writes(letter, MiB)
        vm.snapshot("create", here, name)
    assert guest.writes("C", MiB)
    running = vm.ticket(here.mount / "disk")
    guest.quit()
    one, two = (vm.ticket(there.mount / name) for name in ("disk@one", "disk@two"))
    assert not vm.admits(there, one)

    for host in (there, here):
        vm.snapshot("rollback", here)
        assert vm.start(host, *LOADSTATE).status() == "ended"
        assert not vm.admits(host, two) and not vm.admits(host, running)
        assert vm.admits(host, one)
        guest = vm.start(host, *LOADSTATE)
        assert guest.reads("A", MiB) and guest.writes("D", MiB)
        guest.quit()
        assert not vm.admits(host, one)


def test_a_write_between_the_word_and_the_start_keeps_loaded_memory_out(cast):
    vm = Vm(cast)
    here, there = vm.hosts
    vm.snapshot("create", here)
    vm.snapshot("rollback", here)
    assert vm.admits(here, vm.ticket(here.mount / "disk@one"))
    run("qemu-io", "-f", "raw", "-c", "write 0 4k", there.mount / "disk")
    assert vm.start(here, *LOADSTATE).status() == "ended"


def test_a_hibernated_guest_wakes_once_and_migrates_before_it_has_written(cast):
    vm = Vm(cast)
    here, there = vm.hosts
    guest = vm.migrate(vm.start(there), here)
    assert guest.writes("A", MiB)
    ticket = vm.ticket(here.mount / "disk")
    assert not plug_in(guest, create(here.mount / "state"), "state") and use(guest, "state", "write -P 5")
    guest.quit()

    assert vm.lab.atsfs("ticket", there.mount / "disk", "--last").stdout.strip() == ticket
    assert vm.admits(there, ticket)
    os.setxattr(there.mount / "state", "user.atsfs.medium", b"1")
    guest = vm.start(there, *LOADSTATE, "-blockdev",
                     f"node-name=state,driver=file,read-only=on,locking=off,filename={there.mount}/state")
    assert use(guest, "state", "read -P 5") and guest.reads("A", MiB)
    assert not guest.qmp("blockdev-del", **{"node-name": "state"})
    (there.mount / "state").unlink()
    guest = vm.migrate(guest, here)
    assert guest.writes("B", MiB)
    guest.quit()
    assert not vm.admits(there, ticket)


def test_a_rollback_leaves_no_ticket_for_the_guest_that_ended_last(cast):
    vm = Vm(cast)
    here, there = vm.hosts
    vm.snapshot("create", here)
    guest = vm.start(here)
    assert guest.writes("A", MiB)
    guest.quit()
    vm.lab.wait_for_release("disk", 120)
    vm.snapshot("create", there, "disk@two")
    os.setxattr(here.mount / "disk", "user.note", b"1")
    assert peek(there.mount / "disk", MiB) == b"A"
    vm.lab.atsfs("ticket", here.mount / "disk", "--last")
    vm.snapshot("rollback", here)
    for host in vm.hosts:
        assert "no guest has left" in vm.lab.atsfs("ticket", host.mount / "disk", "--last", check=False).stderr

    vouch(vm.lab, there.mount / "disk", "--snapshot", "one")
    vm.start(there, *LOADSTATE).quit()
    assert vm.admits(here, vm.lab.atsfs("ticket", here.mount / "disk", "--last").stdout.strip())


def test_a_recovered_guest_migrates_and_rolls_back_while_its_old_host_is_down(cast):
    vm = Vm(cast, hosts=3)
    dead, here, there = vm.hosts
    lost = vm.start(dead)
    assert lost.writes("A", MiB)
    vm.snapshot("create", dead)
    assert lost.writes("B", MiB)
    assert "h0 holds" in vm.lab.atsfs("handoff", here.mount / "disk", "--here", "--boot", check=False).stderr
    dead.kill()
    lost.kill()

    vouch(vm.lab, here.mount / "disk", "--boot")
    for command in ["handoff", "--here", "--from", dead.name], ["ticket", "--last"]:
        assert vm.lab.atsfs(*command, here.mount / "disk", check=False).returncode == 1
    guest = vm.start(here)
    assert guest.reads("B", MiB)
    guest.qmp("stop")
    for _ in range(3):
        guest, here, there = vm.migrate(guest, there, "-S"), there, here
    assert not guest.qmp("cont") and guest.writes("C", MiB)
    guest.quit()
    vm.snapshot("rollback", here)
    vouch(vm.lab, here.mount / "disk", "--snapshot", "one")
    guest = vm.start(here, *LOADSTATE)
    assert guest.reads("A", MiB) and guest.writes("D", MiB)


def test_snapshots_and_their_tickets_follow_a_rename(cast):
    vm = Vm(cast)
    here, there = vm.hosts
    vm.snapshot("create", here)
    ticket = vm.ticket(here.mount / "disk@one")
    run("qemu-io", "-f", "raw", "-c", "write 0 4k", here.mount / "disk")
    (there.mount / "101").mkdir()
    (there.mount / "disk").rename(there.mount / "101/other")
    vm.snapshot("rollback", here, "101/other@one")
    assert peek(here.mount / "101/other") == b"\0" and vm.admits(here, ticket, "101/other")


def test_a_disk_grows_through_its_export_and_a_rollback_shrinks_it(cast):
    def size(guest):
        return guest.qmp("query-block")[0]["inserted"]["image"]["virtual-size"]

    vm = Vm(cast)
    here, there = vm.hosts
    guest = vm.start(here)
    vm.snapshot("create", here)
    assert not guest.qmp("block_resize", **{"node-name": "top", "size": 2 * GiB}) and guest.writes("A", GiB)
    guest = vm.migrate(guest, there)
    assert size(guest) == 2 * GiB and guest.reads("A", GiB)
    vm.lab.atsfs("resize", here.mount / "disk", "3G")
    assert not guest.qmp("block_resize", **{"node-name": "top", "size": 3 * GiB}) and guest.writes("B", 2 * GiB)
    guest = vm.migrate(guest, here)
    assert guest.reads("B", 2 * GiB)
    guest.quit()
    vm.snapshot("rollback", there)
    guest = vm.start(here)
    assert size(guest) == GiB and guest.writes("C", MiB)


@pytest.mark.parametrize("has_migrated", [False, True])
def test_a_medium_that_is_marked_is_rewritten_under_its_guest(cast, has_migrated):
    def media(host):
        return [word for name in ("marked", "plain") for word in (
            "-blockdev", f"node-name={name},driver=file,read-only=on,locking=off,filename={host.mount / name}")]

    vm = Vm(cast)
    host, there = vm.hosts
    create(host.mount / "plain", size=4 * MiB)
    os.setxattr(create(host.mount / "marked", size=4 * MiB), "user.atsfs.rewritable", b"1")
    guest = vm.start(host, *media(host))
    if has_migrated:
        guest, host = vm.migrate(guest, there, *media(there)), there
    assert guest.writes("A", MiB) and use(guest, "marked", "read -P 0")

    run("qemu-io", "--image-opts", f"driver=file,filename={host.mount}/marked,locking=off", "-c", "write -P 7 0 64k")
    with pytest.raises(OSError, match="busy"):
        (host.mount / "plain").write_bytes(b"x")
    assert not guest.qmp("blockdev-del", **{"node-name": "marked"})
    assert not plug_in(guest, host.mount / "marked", "marked", **{"read-only": True})
    assert use(guest, "marked", "read -P 7")

    fence(vm.lab, host)
    vm.lab.atsfs("resume", host.mount)
    assert guest.writes("B", MiB) and use(guest, "marked", "read -P 7")
