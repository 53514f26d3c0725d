"""atsfs inside a Linux guest, on a dm-multipath device with two paths to the SAN."""

import contextlib
import hashlib

import pytest

from guest import GuestError
from kernel_host import MAP, NAME, KernelHost
from known_issues import expect, known_issue
from lio import Lio
from processes import ROOT, wait_until
from san import San

HOOKS = ROOT / "build-hooks/bin"
IMAGES = range(8)
SECTORS = 56  # only the writes to the images have this length in the data blocks
FIRST_DATA_SECTOR = 324 << 11  # of 16 GiB. Before it, seven pages of a journal or of roots are as long.
DD = f"dd bs={SECTORS * 512} count=1 conv=notrunc status=none"


@pytest.fixture
def boot(tmp_path):
    with contextlib.ExitStack() as cleanup:

        def report(host):
            with contextlib.suppress(GuestError):
                print(host.attempt("tail -n 60 /tmp/log /tmp/tools; dmesg | tail", timeout=10)[1])

        def make(urls, bin_directory=None):
            host = KernelHost(tmp_path, bin_directory)
            cleanup.enter_context(host.guest).wait_until_ready()
            cleanup.callback(report, host)
            for url in urls:
                host.log_in(url)
            if len(urls) > 1:
                host.make_map()
            return host

        yield make


@pytest.fixture
def mounted(make_lab, boot):
    """A lab with no hosts yet, and the guest, which has the volume mounted."""
    def make(without_guard="", stale_window="60s", **san_options):
        lab = make_lab(hosts=0, size="16G", grace=stale_window, stale_window=stale_window,
                       san_options={"portals": 2, **san_options})
        host = boot(lab.san.urls, HOOKS if without_guard else None)
        assert host.start(without_guard=without_guard)
        return lab, host
    return make


def events_since(lab, start):
    return [event for event in list(lab.san.audit())[start:] if event.get("host") == NAME]


def end_of_audit(lab):
    return len(list(lab.san.audit()))


def is_image_write(event):
    if event.get("op") != "write":
        return False
    first, length = event["ranges"][0]
    return length == SECTORS and first >= FIRST_DATA_SECTOR


def landed(events):
    return [event for event in events if is_image_write(event) and event.get("changed")]


def wait_for_first_writes(lab, count):
    """Their first sectors, in order. A write may be sent twice."""
    def places():
        return sorted({event["ranges"][0][0] for event in landed(events_since(lab, 0))})

    wait_until(lambda: len(places()) >= count, "the first writes")
    assert len(found := places()) == count, found
    return found


def queue_writes(lab, host, queue_depth):
    """A write to each image waits in the fabric, or behind `queue_depth` of them in the kernel."""
    # Each dd writes twice. The first write takes the lease, and the second is the one to be held.
    host.run(f"{DD} if=/dev/urandom of=/tmp/old; writers=")
    for image in IMAGES:
        host.run(f"mkfifo /tmp/go{image}; cat /tmp/old /tmp/go{image} /tmp/old | "
                 f"dd of=/mnt/{image} bs={SECTORS * 512} iflag=fullblock oflag=direct "
                 f'2> /dev/null & writers="$writers $!"')
    for first in wait_for_first_writes(lab, len(IMAGES)):
        lab.san.fault("stall", host=NAME, op="write", existing=True, sectors=f"{first + SECTORS}+{SECTORS}")
    for disk in host.disks:
        host.run(f"echo {queue_depth} > /sys/block/{disk}/device/queue_depth")
    host.run("for go in /tmp/go?; do : > $go; done")
    lab.san.wait_until_held(min(len(IMAGES), 2 * queue_depth))
    wait_until(lambda: host.commands_in_kernel() >= len(IMAGES), "the kernel to have the writes")


def after_registration(events, old_keys):
    """Each path's events from the moment that it has a key of a new incarnation."""
    registered = set()
    for event in events:
        if int(event.get("key", "0"), 16) != 0 and event["key"] not in old_keys:
            registered.add(event["portal"])
        if event.get("portal") in registered:
            yield event


def keys_so_far(lab):
    return {event["key"] for event in events_since(lab, 0) if "key" in event}


def pause_with_an_unflushed_write(lab, host):
    """Of /tmp/data to /mnt/image, by $writer, which calls fsync once the shell closes file 3."""
    def is_unflushed():
        events = events_since(lab, 0)
        later = events[events.index(landed(events)[-1]):]
        return all(event.get("op") != "flush" for event in later)

    host.run(f"{DD} if=/dev/zero of=/mnt/image conv=fsync; mkfifo /tmp/pipe")
    for _ in range(20):  # the daemon also flushes for reasons of its own
        host.run(f"{DD} if=/dev/urandom of=/tmp/data")
        host.run(f"dd if=/tmp/pipe of=/mnt/image bs={SECTORS * 512} iflag=fullblock status=none "
                 f"conv=notrunc,fsync & writer=$!; exec 3> /tmp/pipe")
        host.run("cat /tmp/data >&3")
        host.run(f"until grep -q 'wchar: {SECTORS * 512}' /proc/$writer/io; do sleep 0.01; done; "
                 f"kill -STOP $daemon")
        wait_until(lambda: host.commands_in_kernel() == 0, "the daemon's commands to end")
        if is_unflushed():
            return
        host.run("kill -CONT $daemon; exec 3>&-; wait $writer")
    pytest.fail("every write was flushed before the daemon could be paused")


def test_from_qualify_to_check(boot, tmp_path):
    with San(tmp_path / "san", size="16G", portals=2) as san:
        host = boot(san.urls)
        report = host.json("qualify", MAP, timeout=600)  # some 300 MiB, through an emulated network
        checks = report["checks"].items()
        untested = {name for name, check in checks if check["verdict"] != "passed"}
        assert report["verdict"] == "passed"
        assert untested == {"rejoin", "registrations", "power loss", "long stalls"}
        host.run(f"atsfs format {MAP}")
        assert host.start()
        host.run("dd if=/dev/urandom of=/tmp/data bs=1M count=3 && cp /tmp/data /mnt/data")

        # Observers read under the daemon's key, and whatever would write is turned away.
        start = len(list(san.audit()))
        assert [peer["name"] for peer in host.json("hosts", MAP)["hosts"]] == [NAME]
        assert host.json("check", MAP)["consistent"]
        assert host.json("status", "/mnt")["daemon"]["rejoins"] == 0
        for command in (f"format {MAP} --force --skip-qualify", f"qualify {MAP}",
                        f"mount {MAP} /other --host second"):
            status, output = host.attempt(f"atsfs {command}")
            assert status == 1 and "another atsfs on this machine is using" in output, output
        actions = {event.get("action") for event in list(san.audit())[start:]}
        assert not actions & {"register", "register_and_ignore"}

        # With no daemon, an observer has a key of its own.
        host.stop()
        assert host.json("check", MAP)["consistent"]
        host.run("dmsetup remove --noudevsync vms")
        assert host.start("/dev/sdb")
        host.run("cmp /tmp/data /mnt/data")
        host.stop()


def test_one_path_to_linux_lio(boot, tmp_path):
    with Lio(tmp_path / "lio") as lio:
        host = boot([lio.url])
        assert "Fencing was not tested" in host.run("atsfs format /dev/sda --new-lun")
        assert host.start("/dev/sda")
        host.run("dd if=/dev/urandom of=/tmp/data bs=1M count=2")
        host.run("dd if=/tmp/data of=/mnt/data bs=1M conv=fsync")
        host.kill()
        assert host.start("/dev/sda")
        host.run("dd if=/mnt/data bs=1M | cmp - /tmp/data")
        assert host.json("check", "/dev/sda")["consistent"]
        host.stop()


def test_a_restart_resets_the_lun_if_an_observer_took_the_old_key(mounted):
    lab, host = mounted()
    lab.add_host()  # whose key lets the observer remove its own
    host.run("echo kept > /mnt/file && sync /mnt/file")
    host.kill()

    def old_keys_left():
        return {key["key"] for key in lab.san.status()["registrations"] if key["host"] == NAME} & old_keys

    old_keys = keys_so_far(lab)
    host.json("hosts", MAP)
    assert old_keys_left()
    assert host.attempt(f"atsfs format {MAP} --force --skip-qualify --this-host {NAME}")[0] == 1
    assert not old_keys_left()
    start = end_of_audit(lab)
    assert host.start()
    assert any(event.get("op") == "management" for event in events_since(lab, start))
    assert host.run("cat /mnt/file") == "kept"
    host.stop()
    lab.check()


def test_unsafe_devices_are_refused(make_lab, boot):
    lab = make_lab(hosts=0, size="16G", san_options={"portals": 2})
    host = boot(lab.san.urls)

    def refusal(device):
        status, output = host.attempt(f"timeout 60 atsfs mount {device} /mnt --host {NAME}")
        assert status == 1, output
        return output

    assert "is part of /dev/mapper/vms" in refusal("/dev/sda")
    host.run(f"dmsetup create part --noudevsync --table '0 99999 linear {MAP} 2048'")
    host.run("dmsetup mknodes")
    assert "needs a whole LUN" in refusal("/dev/mapper/part")
    assert "in use by LVM" in refusal(MAP)
    host.run("dmsetup remove --noudevsync part")
    host.run("printf 'defaults {\\n reservation_key 0x12\\n}\\n' > /etc/multipath.conf")
    assert "/etc/multipath.conf gives this LUN a reservation_key" in refusal(MAP)
    assert not any(event.get("op") == "reserve_out" for event in events_since(lab, 0))


def test_4_kib_sectors_are_refused(boot, tmp_path):
    with Lio(tmp_path / "lio", backstore="iblock", size=64 << 20, sector_bytes=4096) as lio:
        host = boot([lio.url])
        for command in ("format /dev/sda", "mount /dev/sda /mnt --host a"):
            status, output = host.attempt(f"atsfs {command}")
            assert status == 1 and "has 4096-byte sectors" in output, output


def start_load(host):
    host.run("dd if=/dev/urandom of=/tmp/data bs=64k count=8")
    # Each pass puts other bytes in each place, so a lost or late write shows.
    host.run("load() { n=0; until [ -e /tmp/stop ]; do n=$((n + 1)); "
             "(echo $n; cat /tmp/data) > /tmp/$1; "
             "dd if=/tmp/$1 of=/mnt/$1 bs=64k conv=notrunc,fsync status=none && "
             "dd if=/mnt/$1 bs=64k status=none | cmp - /tmp/$1 || return 1; "
             "echo >> /tmp/passes; done; }; "
             "touch /tmp/passes; load a & a=$!; load b & b=$!")


def wait_for_progress(host):
    host.run("goal=$(($(wc -l < /tmp/passes) + 4))")
    host.wait_until("[ $(wc -l < /tmp/passes) -ge $goal ] || ! kill -0 $a $b")
    host.run("kill -0 $a $b")


def finish_load(lab, host):
    host.run("touch /tmp/stop; wait $a && wait $b")
    digests = host.run("md5sum /tmp/a /tmp/b").split()[::2]
    assert "fenced" not in host.log()
    host.stop()
    peer = lab.add_host()
    assert [hashlib.md5((peer.mount / name).read_bytes()).hexdigest() for name in "ab"] == digests
    lab.check()


def warnings_of(host):
    return {warning["code"] for warning in host.json("status", "/mnt")["warnings"]}


def portals_with_keys(lab):
    keys = lab.san.status()["registrations"]
    return sorted(key["portal"] for key in keys if key["host"] == NAME)


def test_losing_one_path_under_load_costs_no_error(mounted):
    lab, host = mounted()
    start_load(host)
    # One path breaks with a write inside the array. The other falls silent, with its link up.
    for portal, breaks in ((1, True), (2, False)):
        lab.san.fault("stall", host=NAME, portal=portal, where="inside" if breaks else "fabric",
                      op="write" if breaks else None)
        lab.san.wait_until_held()
        if breaks:
            lab.san.fault("cut-off", host=NAME, portal=portal)
        host.wait_for_log(f"{host.disks[portal - 1]} is down")
        wait_for_progress(host)
        if breaks:
            host.wait_for_paths([False, True])
        lab.san.clear()
        host.wait_for_paths([True, True])
        wait_for_progress(host)
    finish_load(lab, host)


def test_paths_are_followed_as_they_come_and_go(make_lab, boot, tmp_path):
    lab = make_lab(hosts=0, size="16G", grace="60s", stale_window="60s", san_options={"portals": 2})
    first, second = lab.san.urls
    host = boot([first])
    host.make_map()
    assert host.start()
    start_load(host)

    # A late path. `status` works before the daemon has it, too.
    host.run("kill -STOP $daemon")
    host.log_in(second)
    host.update_map()
    assert host.json("hosts", MAP)["hosts"]
    host.run("kill -CONT $daemon")
    host.wait_for_paths([True, True])

    # The early one goes. Its name and address pass to another LUN.
    host.log_out(first)
    wait_for_progress(host)
    wait_until(lambda: "path_missing" in warnings_of(host), "status to miss the path", 120)
    host.update_map()
    with San(tmp_path / "other", size="16G") as other:
        assert host.log_in(other.url) == "sda"
        host.update_map()
        host.wait_for_log("sda leads to another LUN")
        assert other.status()["registrations"] == []
        host.log_out(other.url)
    host.log_in(first)
    host.update_map()
    host.wait_for_paths([True, True])
    assert "path_missing" not in warnings_of(host)

    # All go, with a write on its way, and the map with them.
    lab.san.fault("stall", host=NAME, op="write", existing=True)
    lab.san.wait_until_held()
    outage = lab.san.fault("cut-off", host=NAME)
    for url in (first, second):
        host.log_out(url)
    start = end_of_audit(lab)
    lab.san.clear(outage)
    host.run("dmsetup remove --noudevsync vms")
    wait_until(lambda: "path_missing" in warnings_of(host), "status to miss the paths", 120)
    for url in (second, first):
        host.log_in(url)
    host.make_map()
    wait_for_progress(host)
    host.wait_for_paths([True, True])
    wait_until(lambda: portals_with_keys(lab) == [1, 2], "the old paths' keys to go")
    lab.san.clear()
    events = events_since(lab, start)
    new_sessions = {event["session"] for event in events if event["event"] == "login"}
    assert {event["session"] for event in events if event.get("changed")} <= new_sessions
    finish_load(lab, host)


def test_grow_tells_the_kernel_and_multipathd(mounted):
    lab, host = mounted()
    first, second = lab.san.urls
    host.log_out(second)
    host.update_map()
    lab.san.grow("24G")
    turned_away = host.log_in(second, in_map=False)
    assert "old_size" in warnings_of(host)
    status, output = host.attempt("atsfs grow /mnt")
    assert status == 1 and "`multipathd resize map vms` has failed" in output, output

    host.run(r"""printf '#!/bin/sh\necho "$*" >> /tmp/asked\n' > /bin/multipathd""")
    host.run("chmod +x /bin/multipathd; atsfs grow /mnt")
    assert host.run("cat /tmp/asked").splitlines() == ["resize map vms", f"add path {turned_away}"]
    host.disks.append(turned_away)
    assert {host.run(f"cat /sys/block/{disk}/size") for disk in host.disks} == {str(24 << 21)}
    host.update_map()
    host.wait_for_paths([True, True])
    assert "old_size" not in warnings_of(host)
    host.stop()


def test_ports_that_share_a_registration(make_lab, boot):
    lab = make_lab(hosts=0, size="16G", grace="60s", stale_window="60s",
                   san_options={"portals": 2, "reservations": "initiator"})
    host = boot(lab.san.urls)
    has_mounted = host.start()  # only if the second path was slow to log in
    host.wait_for_log("give --shared-registrations")
    if has_mounted:
        assert "path_down" in warnings_of(host)
        host.stop()
    assert host.start(options="--shared-registrations")
    host.wait_for_paths([True, True])
    assert len(portals_with_keys(lab)) == 1
    start_load(host)
    wait_for_progress(host)
    assert {event["portal"] for event in events_since(lab, 0) if event.get("changed")} == {1, 2}
    finish_load(lab, host)


def test_a_write_that_the_target_failed_is_ended_before_it_is_sent_again(mounted):
    lab, host = mounted()
    write = f"{DD} if=/dev/urandom of=/mnt/disk oflag=direct"
    host.run(f"{write} conv=notrunc,fsync")
    sectors = f"{landed(events_since(lab, 0))[-1]['ranges'][0][0]}+1"
    start = end_of_audit(lab)
    lab.san.fault("target-failure", host=NAME, op="write", sectors=sectors, count=1)
    host.run(write)
    events = events_since(lab, start)
    copies = [event for event in events if is_image_write(event)]
    again = next(event for event in copies if event["command"] != copies[0]["command"])
    assert any(event.get("op") == "management" for event in events[:events.index(again)])


def test_so_is_one_whose_daemon_was_killed_before_it_could_see_that(mounted):
    lab, host = mounted()
    stall = lab.san.fault("stall", host=NAME, op="write", count=1, where="inside")
    host.run(f"{DD} if=/dev/urandom of=/mnt/disk oflag=direct conv=notrunc,fsync 2> /dev/null &")
    lab.san.wait_until_held()
    host.run("kill -KILL $daemon")
    lab.san.clear(stall)
    host.run("wait $daemon; true")
    start = end_of_audit(lab)
    host.start()
    wait_until(lambda: any(event.get("op") == "management" for event in events_since(lab, start)), "a reset")


def test_a_machine_mounts_after_its_command_was_killed(make_lab, boot):
    lab = make_lab(hosts=0, size="16G", grace="60s", stale_window="60s", san_options={"portals": 2})
    host = boot(lab.san.urls)
    lab.san.fault("stall", host=NAME, op="flush")
    host.run(f"atsfs grow {MAP} >> /tmp/tools 2>&1 & tool=$!")
    wait_until(lambda: "atsfs-tool" in lab.atsfs("hosts", lab.url).stdout, "its slot", 120)
    host.run("kill -KILL $tool")
    lab.san.clear()
    host.attempt("wait $tool")
    assert host.start(or_until='grep -q "joined in slot" /tmp/log')


def mounts_beside_its_frozen_twin(lab, twin, directory, name, first="true"):
    """Both guests have one iSCSI name, and open-iscsi gives them the same ISIDs."""
    twin.guest.qmp("stop")
    directory.mkdir()
    host = KernelHost(directory)
    with host.guest:
        host.guest.wait_until_ready()
        for url in lab.san.urls:
            host.log_in(url)
        host.make_map()
        keys = {key["key"] for key in lab.san.status()["registrations"]}
        host.run(f"{first} >> /tmp/tools 2>&1")
        host.run(f"atsfs mount {MAP} /mnt --host {name} --metrics off >> /tmp/log 2>&1 & daemon=$!")

        def has_registered():
            return {key["key"] for key in lab.san.status()["registrations"]} != keys

        wait_until(lambda: has_registered() or "takes this machine for" in host.log(), "its verdict", 120)
        return has_registered()


def test_a_machine_that_the_array_takes_for_another_host_does_not_register(mounted, tmp_path):
    assert not mounts_beside_its_frozen_twin(*mounted(), tmp_path / "second", "second")


def test_nor_does_a_command_that_only_reads(mounted, tmp_path):
    assert not mounts_beside_its_frozen_twin(*mounted(), tmp_path / "second", "second", f"atsfs ls {MAP}")


def test_nor_does_a_command_that_writes(mounted, tmp_path):
    refused = f"! atsfs evict {MAP} {NAME}"
    assert not mounts_beside_its_frozen_twin(*mounted(), tmp_path / "second", "second", refused)


@known_issue("on the kernel's own paths, a clone with the same host name too looks like a reboot")
def test_nor_does_one_that_has_that_hosts_name(mounted, tmp_path):
    expect(not mounts_beside_its_frozen_twin(*mounted(), tmp_path / "second", NAME),
           "its key admits the other machine's writes")


def test_an_observer_outlasts_a_path_that_loses_its_key(mounted):
    lab, host = mounted()
    host.run("kill -STOP $daemon")
    wait_until(lambda: host.commands_in_kernel() == 0, "the daemon's commands to end")
    start = end_of_audit(lab)
    # The observer's first read on a path is its test of that path's key.
    stall = lab.san.fault("stall", host=NAME, op="read", portal=2, skip=1)
    host.run(f"atsfs check {MAP} > /tmp/check 2>&1 & check=$!")
    lab.san.wait_until_held()
    host.run("sg_persist --no-inquiry --out --register-ignore --param-aptpl /dev/sdb")
    lab.san.clear(stall)
    host.run("wait $check || { cat /tmp/check; false; }")
    assert any(event.get("status") == "conflict" for event in events_since(lab, start))


def test_nothing_lands_when_paths_return_after_a_takeover(mounted):
    lab, host = mounted(stale_window="8s")
    queue_writes(lab, host, queue_depth=2)
    start = end_of_audit(lab)
    lab.san.fault("cut-off", host=NAME)

    peer = lab.add_host()
    wait_until(lambda: lab.json("events")["events"], "the takeover")
    theirs = b"peer" * 20_000
    for image in IMAGES:
        with open(peer.mount / str(image), "r+b") as file:
            file.write(theirs)
    lab.san.clear()
    host.wait_for_log("joined in slot", times=2)
    host.wait_for_paths([True, True])

    events = events_since(lab, start)
    assert landed(events) == []
    new_sessions = {event["session"] for event in events if event["event"] == "login"}
    assert any(is_image_write(event) and event["session"] in new_sessions for event in events), \
        "the kernel sent no queued write when the paths returned, so this showed nothing"
    exits = host.run("for each in $writers; do wait $each; echo $?; done").split()
    assert exits == ["1"] * len(IMAGES)
    assert all((peer.mount / str(image)).read_bytes() == theirs for image in IMAGES)
    host.run("echo again > /mnt/new && sync /mnt/new")
    host.stop()
    lab.check()


@pytest.mark.parametrize("without_guard", ["", "kernel_path_drains_first"])
def test_a_killed_daemons_writes_do_not_land_after_a_restart(mounted, without_guard):
    lab, host = mounted(without_guard)
    queue_writes(lab, host, queue_depth=32)
    start, old_keys = end_of_audit(lab), keys_so_far(lab)
    # The next daemon sends these again if they were not flushed. None of them is a held write.
    acknowledged = [event["ranges"] for event in landed(events_since(lab, 0))]
    assert len({ranges[0][0] for ranges in acknowledged}) == len(IMAGES), acknowledged
    host.run("killed=$daemon; kill -KILL $killed $(pidof atsfs-keeper)")

    # Another run directory, or its lock would turn the new daemon away before the paths' locks do.
    # One that waits for its namesake has its key. By that takeover the kernel would have ended the writes.
    started = host.start(mountpoint="/other", options="--run-directory /tmp/run", without_guard=without_guard,
                         or_until='grep -q "waiting until a silent host" /tmp/log')
    assert started == bool(without_guard)
    lab.san.clear()
    host.attempt("wait $killed")
    if not started:
        assert "the kernel still holds its commands" in host.log()
        host.run("umount -l /mnt")
        assert host.start()
        host.run("dd if=/dev/urandom of=/tmp/new bs=64k count=1")
        host.run("dd if=/tmp/new of=/mnt/0 bs=64k conv=notrunc,fsync && cmp /tmp/new /mnt/0")
        host.stop()
        lab.check()
    late = landed(after_registration(events_since(lab, start), old_keys))
    late = [event for event in late if event["ranges"] not in acknowledged]
    assert bool(late) == bool(without_guard), late


def evict(lab, host):
    """The reset's notice mostly closes both paths first, and the daemon cannot see that it is
    fenced. If a conflict is heard ahead of that, it can."""
    lab.atsfs("evict", lab.url, NAME)


def evict_with_the_conflict_first(lab, host):
    host.run("kill -STOP $daemon")
    evict(lab, host)
    for disk in host.disks:  # takes the notices, as multipathd's checker does
        host.run(f"while sg_turs /dev/{disk}; [ $? = 6 ]; do :; done")
    probes = lab.san.fault("stall", host=NAME, op="other")  # a refused one closes its path too
    host.run("kill -CONT $daemon")
    host.wait_for_log("fenced: ")
    lab.san.clear(probes)


@pytest.mark.parametrize("fence", [evict, evict_with_the_conflict_first])
@pytest.mark.parametrize("without_guard", ["", "kernel_path_drains_first"])
def test_a_fenced_daemon_rejoins_only_after_its_writes_are_back(mounted, without_guard, fence):
    lab, host = mounted(without_guard)
    queue_writes(lab, host, queue_depth=32)
    start = end_of_audit(lab)
    fence(lab, host)
    if without_guard:
        host.wait_for_log("joined in slot", times=2)
    else:
        # Either each path stays down, or two attempts to rejoin find no path.
        host.wait_for_log("\\(stays down\\|cannot rejoin yet\\): .*the kernel still holds", times=2)
        assert host.log().count("joined in slot") == 1
    lab.san.clear()
    host.wait_for_log("joined in slot", times=2)
    if without_guard:  # it has not waited for them
        wait_until(lambda: landed(events_since(lab, start)), "an old write to land")
    else:
        assert landed(events_since(lab, start)) == []


@pytest.mark.parametrize("notice, without_guard", [("eaten", ""), ("never sent", ""), ("never sent", "changes_carry_fua")])
def test_a_cache_that_is_lost_without_its_notice_takes_no_write_with_it(mounted, notice, without_guard):
    lab, host = mounted(without_guard, audit="all", no_login_attention=notice == "never sent")
    pause_with_an_unflushed_write(lab, host)
    start = end_of_audit(lab)
    lab.san.fault("power-cut", lose="everything")
    wait_until(lambda: sum(event["event"] == "login" for event in events_since(lab, start)) >= 2,
               "the kernel to log in again")
    for disk in host.disks:  # as multipathd's checker does
        host.run(f"until sg_turs /dev/{disk}; do sleep 0.2; done")

    status, output = host.attempt("kill -CONT $daemon; exec 3>&-; wait $writer")
    if status != 0:  # with no FUA a heartbeat can be lost too, and that is noticed
        assert without_guard and "gone back in time" in host.log(), output
        host.wait_for_log("joined in slot", times=2)
        host.attempt("kill $daemon; wait $daemon")  # it may have ended by itself, as on an older copy
    else:
        host.stop()
    stored = hashlib.md5((lab.add_host().mount / "image").read_bytes()).hexdigest()
    assert (stored == host.run("md5sum /tmp/data").split()[0]) == (not without_guard)
