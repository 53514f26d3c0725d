"""Given a map whose paths are open-iscsi's, atsfs logs in to their portals by itself."""

import pytest

from kernel_host import DAEMON, INITIATOR, MAP, NAME, KernelHost
from lio import Lio
from processes import wait_until

KERNELS_ISID = 0x00023D  # how open-iscsi's begin
SECTORS = 56  # no write but those to the image has this length
SAVE = "echo data > /mnt/file && sync /mnt/file"


def boot(cast, directory, urls, settings=None):
    directory.mkdir()
    host = KernelHost(directory, uses_kernel_paths=False)
    cast.enter_context(host.guest).wait_until_ready()
    for url in urls:
        host.log_in(url, settings=settings)
    host.make_map()
    return host


def mount(host):
    assert host.start(), host.log()


def kernels_commands(lab, start):
    """The names of what has changed the LUN or its keys on a session of the kernel's."""
    events = list(lab.san.audit())[start:]
    sessions = {event["session"] for event in events if int(event.get("isid", "0"), 16) >> 24 == KERNELS_ISID}
    assert sessions
    return {event["op"] for event in events
            if event.get("session") in sessions and (event.get("changed") or event.get("action"))}


def test_the_commands_work_on_a_map_with_one_admitted_name_and_mutual_chap(cast):
    lab = cast.lab(hosts=0, size="1G", cache="protected", san_options={"portals": 2}, grace="60s", stale_window="60s")
    lab.san.options += [f"--admit={INITIATOR}", "--chap=host:first-secret", "--mutual-chap=array:other-secret"]
    lab.san.restart()
    start = len(list(lab.san.audit()))  # the numbers of sessions begin anew
    chap = {f"node.session.auth.{key}": value for key, value in dict(
        authmethod="CHAP", username="host", password="first-secret", username_in="array",
        password_in="other-secret").items()}
    host = boot(cast, lab.directory / "host", lab.san.urls[:1], chap)
    host.run(f"atsfs format {MAP} --force --grace 60s --stale-window 60s")
    mount(host)
    host.run("mkfifo /tmp/go; cat /tmp/go > /mnt/open & holder=$!")
    host.run(f"{SAVE} && atsfs hosts {MAP} | grep {NAME}")

    host.log_in(lab.san.urls[1], settings=chap)
    host.update_map()
    host.wait_for_paths([True, True])
    outage = lab.san.fault("cut-off", host=NAME, portal=1)
    host.run(SAVE, timeout=180)
    lab.san.clear(outage)
    host.wait_for_paths([True, True])

    host.run("atsfs restart --check /mnt && kill -USR2 $daemon; wait $daemon; true")
    host.run(f"atsfs mount {MAP} /mnt --host {NAME} --metrics off --background")
    host.run("echo on > /tmp/go && wait $holder")
    host.run(f"umount /mnt && while [ -n \"{DAEMON}\" ]; do sleep 0.2; done")
    host.run(f"atsfs check {MAP}")
    assert kernels_commands(lab, start) == set()


@pytest.mark.parametrize("array", ["nexus", "name"])
def test_two_machines_with_one_iscsi_name_and_host_name_fence_each_other(cast, array):
    lab = cast.lab(hosts=0, cache="protected", grace="15s", stale_window="600s",
                   san_options={"portals": 2} | ({"reservations": array} if array != "nexus" else {}))
    first = boot(cast, lab.directory / "first", lab.san.urls)
    mount(first)
    write = f"dd bs={SECTORS * 512} iflag=fullblock conv=notrunc status=none of=/mnt/image"
    first.run("dd if=/dev/urandom of=/mnt/image bs=64k count=1 conv=fsync")
    first.run(f"mkfifo /tmp/go; head -c {SECTORS * 512} /dev/urandom > /tmp/old; "
              f"cat /tmp/old /tmp/go /tmp/old | {write} &")

    def writes():
        return [event for event in lab.san.audit()
                if event.get("op") == "write" and event["ranges"][0][1] == SECTORS and event.get("changed")]

    second_place = wait_until(writes, "the first write", 120)[0]["ranges"][0][0] + SECTORS
    lab.san.fault("stall", host=NAME, op="write", existing=True, sectors=f"{second_place}+{SECTORS}")
    first.run(": > /tmp/go")
    lab.san.wait_until_held()
    first.guest.qmp("stop")
    twin = boot(cast, lab.directory / "twin", lab.san.urls)  # only now, since the kernels end each other's sessions
    mount(twin)
    twin.run("head -c 65536 /dev/zero | tr '\\0' B > /tmp/new; dd if=/tmp/new of=/mnt/image bs=64k conv=notrunc,fsync")
    lab.san.clear()
    first.guest.qmp("cont")
    first.wait_for_log("cannot rejoin yet: host linux has this volume mounted")
    twin.run("cmp /tmp/new /mnt/image && ! grep fenced: /tmp/log")


def test_an_array_that_needs_more_names_is_refused_with_their_list(cast, tmp_path):
    names = [f"{INITIATOR}:{end}" for end in ("path1", "path2", "path3", "path4", "observer")]
    lio = cast.enter_context(Lio(tmp_path / "lio", size=1 << 30, initiators=[INITIATOR]))
    host = boot(cast, tmp_path / "host", [lio.url])
    for command in (f"qualify {MAP}", f"format {MAP} --skip-qualify", f"mount {MAP} /mnt --host {NAME}"):
        status, output = host.attempt(f"atsfs {command}")
        assert status == 1 and ", ".join(names) in output, output
    lio.admit(names)
    host.run(f"atsfs format {MAP} --skip-qualify --new-lun --grace 60s --stale-window 60s", timeout=300)
    mount(host)
    host.run(SAVE)
    host.stop()
