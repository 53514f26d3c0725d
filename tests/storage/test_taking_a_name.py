"""The rule of src/device/name_handover.h, as a table, on each kind of reservation.

In each story a host that had the name kvm1 leaves writes on their way to the array's first portal.
A machine then asks for that name. It mounts or is refused, and none of the writes ever lands."""

import contextlib
import json
import shutil
import socket
import subprocess
from urllib.parse import urlsplit

import pytest
import relay
from separate_machine import NAME
from test_shared_initiator_names import PAGES, Site, reuse_the_slot

from processes import program, wait_until

SLOTS, FORMER_HOSTS, PLACES = 128, 1928, 112
SECTORS = 184  # only the first write to the image has this length
NO_PORTAL = "a portal that this machine does not reach"


class Story(Site):
    def __init__(self, cast, directory, array, slots=16, older=None):
        super().__init__(cast, directory, array, 2, ["--max-hosts", str(slots)], older)
        self.older = older

    def owner(self, urls=None, name="kvm1", **options):
        machine = self.machine(name, "kvm1", urls, **options)
        machine.options += ["--workers", "0"]  # so that its writes take the portals in turn
        return machine

    def spare(self):
        """It reaches only the second portal."""
        return self.owner(self.urls[1:], "kvm2")

    def queue_writes_of(self, machine):
        assert self.admits(machine)
        guest = self.guest(machine).do(f"os.pwrite(f, b'0' * 512 * {SECTORS}, 0); os.fsync(f)")
        saves = wait_until(lambda: [event for event in self.san.audit()
                                    if event.get("op") == "write" and event["ranges"][0][1] == SECTORS], "its write")
        self.stalls = [self.san.fault("stall", host="kvm1", op="write", portal=portal, existing=True,
                                      sectors=f"{saves[-1]['ranges'][0][0]}+{SECTORS}") for portal in (1, 2)]
        guest.do("threads = [threading.Thread(target=libc.pwrite, args=(f, b'A' * 4096, 4096, n * 4096), daemon=True)"
                 f" for n in range({PAGES})]; [each.start() for each in threads]")
        self.san.wait_until_held(PAGES)
        return guest

    def fence(self, machine):
        self.queue_writes_of(machine)
        machine.pause()
        self.evict(machine.name)

    def inspect(self, *what):
        said = subprocess.check_output([program("atsfs"), "inspect", self.urls[1], *what, "--json"])
        return json.loads(said)["records"][0]["fields"]

    def late_writes(self):
        held = {each["command"] for each in self.san.held()}
        self.san.clear()
        wait_until(lambda: not self.san.held(), "the old writes to end")
        return [event for event in self.san.audit() if event.get("command") in held and event.get("changed")]


def after_its_spare(story, urls):
    first = story.owner(urls, older=story.older)
    assert first.mounts()
    first.stop()
    story.fence(story.owner(older=story.older))
    return first


def returns_with_its_urls_swapped(story):
    return after_its_spare(story, story.urls[::-1])


def returns_by_one_portal(story):
    return after_its_spare(story, story.urls[1:])


def has_an_old_copy_of_its_bindings(story):
    machine = story.owner(story.urls[::-1])
    assert machine.mounts()
    copy = shutil.copytree(machine.directory / "disk", machine.directory / "copy")
    machine.stop()
    machine.url = ",".join(story.urls)
    story.fence(machine)
    machine.kill()
    shutil.copytree(copy, machine.directory / "disk", dirs_exist_ok=True)
    machine.url = ",".join(story.urls[::-1])
    return machine


def finds_the_slots_destroyed(story):
    story.fence(story.owner())
    story.san.fault("bad-sector", sectors=str(SLOTS))
    return story.spare()


def finds_them_mended_with_no_copy(story):
    spare = finds_the_slots_destroyed(story)
    assert story.machine("peer", "peer").mounts_once_vouched_for()
    return spare


def finds_the_slot_reused_and_its_copy_destroyed(story, pages=1):
    story.fence(story.owner())
    key = story.inspect("slot", "kvm1")["key"]
    assert story.machine("peer", "peer").mounts()
    reuse_the_slot(story)
    for page in range(pages):
        story.san.fault("bad-sector", sectors=str(FORMER_HOSTS + (key + 8 * page) % PLACES))
    return story.spare()


def finds_every_copy_destroyed(story):
    return finds_the_slot_reused_and_its_copy_destroyed(story, pages=2)


def follows_an_unmount_with_a_path_down(story, machine=None):
    machine = machine or story.owner()
    guest = story.queue_writes_of(machine)
    story.san.fault("cut-off", host="kvm1", portal=1)
    story.san.clear(story.stalls[1])
    guest.do("[each.join() for each in threads]; os.close(f)")
    machine.stop()
    assert story.inspect("slot", "kvm1")["state"] == "left"
    return story.spare()


# Each story, how its volume differs, and the words of the refusal.
TABLE = [
    (returns_with_its_urls_swapped, {}, None),
    (returns_by_one_portal, {}, NO_PORTAL),
    (has_an_old_copy_of_its_bindings, {}, None),
    (finds_the_slots_destroyed, {}, "are damaged"),
    (finds_them_mended_with_no_copy, {}, "has lost the record"),
    (finds_the_slot_reused_and_its_copy_destroyed, {"slots": 2}, NO_PORTAL),
    (finds_every_copy_destroyed, {"slots": 2}, "are damaged"),
    (follows_an_unmount_with_a_path_down, {}, NO_PORTAL),
]


@pytest.mark.parametrize("array", ["nexus", "name", "port", "initiator"])
@pytest.mark.parametrize("tell, volume, refusal", TABLE, ids=[row[0].__name__ for row in TABLE])
def test_no_old_write_lands_when_a_machine(cast, tmp_path_factory, array, tell, volume, refusal):
    story = Story(cast, tmp_path_factory.mktemp("site"), array, **volume)
    machine = tell(story)
    has_mounted = machine.mounts()
    assert story.late_writes() == []
    assert has_mounted == (refusal is None)
    if refusal:
        assert refusal in machine.log_tail(1)
        assert machine.mounts_once_vouched_for()
    (machine.seen_at / "other").write_text("served")


def test_such_an_unmount_hinders_neither_its_own_machine_nor_another_name(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "nexus")
    machine = story.owner()
    follows_an_unmount_with_a_path_down(story, machine)
    assert story.machine("peer", "peer").mounts()
    machine.url = story.urls[1]
    assert machine.mounts()


def wait_for_its_notes(story, machine):
    key = story.inspect("slot", machine.name)["key"].to_bytes(8, "little")
    wait_until(lambda: any(key in file.read_bytes() for file in (machine.directory / "disk").glob("*.seen")),
               "its notes", 120)


def test_a_host_whose_key_still_stands_needs_no_word_beside_destroyed_slots(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "nexus")
    machine = story.owner()
    assert machine.mounts()
    machine.lose_power()
    story.san.fault("bad-sector", sectors=str(SLOTS))
    assert machine.mounts()
    wait_for_its_notes(story, machine)
    machine.stop()
    assert machine.mounts()


def test_that_key_gives_a_clone_of_a_mounted_machine_no_right(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "nexus")
    machine, clone = story.owner(), story.owner(name="kvm2")
    assert machine.mounts()
    shutil.copytree(machine.directory / "disk", clone.directory / "disk", dirs_exist_ok=True)
    assert not clone.mounts() and "host kvm1 has this volume mounted" in clone.log_tail(1)


def test_a_new_host_needs_no_word_once_a_peer_has_mended_the_slots_from_its_copies(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "nexus")
    peer = story.machine("peer", "peer")
    assert peer.mounts()
    story.san.fault("bad-sector", sectors=str(SLOTS))
    wait_until(lambda: "mended" in peer.log_text(), "the mending", 120)
    assert story.owner().mounts()


def test_one_bad_page_of_former_hosts_after_another_stops_nobody_and_loses_nothing(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator", slots=2)
    story.fence(story.owner())
    first = story.inspect("slot", "kvm1")["key"]
    assert story.machine("peer", "peer").mounts()
    for page in range(3):  # its first place, and then each of its copies
        story.san.fault("bad-sector", sectors=str(FORMER_HOSTS + (first + 8 * page) % PLACES))
        reuse_the_slot(story)
    spare = story.spare()
    assert not spare.mounts() and NO_PORTAL in spare.log_tail(1)


def test_a_daemon_closes_folders_of_names_that_were_left_open(cast, tmp_path_factory):
    machine = Story(cast, tmp_path_factory.mktemp("site"), "nexus").owner()
    folders = [machine.directory / each for each in ("boot", "disk")]
    for folder in folders:
        folder.chmod(0o755)
    assert machine.mounts()
    assert [folder.stat().st_mode & 0o777 for folder in folders] == [0o700, 0o700]


def test_a_command_on_a_dead_machine_leaves_the_spare_alone_if_the_array_names_no_keys(cast, tmp_path_factory,
                                                                                       monkeypatch):
    class WithoutFullStatus(relay.Connection):
        """The array rejects the service action that takes the place of READ FULL STATUS."""

        def _forward(self):
            with contextlib.suppress(OSError):
                while data := self.client.recv(1 << 16):
                    self.server.sendall(data.replace(b"\x5e\x03" + bytes(5), b"\x5e\x1f" + bytes(5)))
            with contextlib.suppress(OSError):
                self.server.shutdown(socket.SHUT_RDWR)

    monkeypatch.setattr(relay, "Connection", WithoutFullStatus)
    site = Site(cast, tmp_path_factory.mktemp("site"), "nexus")
    site.san.options += [f"--admit={NAME.format('kvm1')}", "--no-digests"]  # which would catch the relay's change
    site.san.restart()
    way = cast.enter_context(contextlib.closing(relay.Relay(urlsplit(site.urls[0]).port)))
    url = site.urls[0].replace(f":{way.array_port}/", f":{way.port}/")
    first, spare = site.machine("kvm1", "kvm1", [url]), site.machine("kvm2", "kvm1")
    for machine in (first, spare):
        machine.options.append("--allow-no-digests")
    named = ["--initiator-name", NAME.format("kvm1")]
    assert first.mounts()
    first.lose_power()
    subprocess.run([spare.program, "evict", spare.url, "kvm1", *named], check=True)
    assert spare.mounts()
    command = subprocess.run([first.program, "hosts", url, *named], stderr=subprocess.PIPE, text=True, check=False)
    (spare.seen_at / "other").write_text("served")
    assert "path " not in spare.log_text() and "fenced" not in spare.log_text()
    assert command.returncode != 0 and "ask a mounted host" in command.stderr
