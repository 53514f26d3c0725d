"""The table of src/device/observers_names.h."""

import contextlib
import re
import socket
import subprocess
import threading
from urllib.parse import urlsplit

import pytest
from lab_host import RESTART
from separate_machine import NAME, Machine
from test_taking_a_name import Story
from test_unrecorded_sessions import format_again

from processes import program, wait_until
from san import San

ARRAYS = ["nexus", "name", "port", "initiator"]


@pytest.fixture
def make_story(cast, tmp_path_factory):
    return lambda array, **options: Story(cast, tmp_path_factory.mktemp("site"), array, **options)


def kill_a_format(story, older=None):
    """Its writes stay on their way to the first portal."""
    story.san.fault("stall", op="write", portal=1)
    with subprocess.Popen([story.owner(older=older).program, "format", story.urls[0], "--force", "--skip-qualify",
                           "--initiator-name", NAME.format("kvm1")]) as command:
        try:
            story.san.wait_until_held(3)  # more than the notices that may each absorb one
        finally:
            command.kill()


def late_writes_of_a_killed_format(story, older=None):
    kill_a_format(story, older)
    format_again(story)
    spare = story.spare()
    story.san.fault("stall", host="kvm1", op="read", sectors="128+1")
    spare.start(wait=False)
    wait_until(lambda: any(each["op"] == "read" for each in story.san.held()), "its observer to have a key")
    return story.late_writes()


@pytest.mark.parametrize("array", ARRAYS)
def test_no_write_lands_that_a_command_left(make_story, array):
    assert late_writes_of_a_killed_format(make_story(array)) == []


def losing_one_login(story, url):
    """A URL through which the first login under a port's name is hung up on."""
    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b":observer:at-" in data and not has_lost_one.is_set():
                    has_lost_one.set()
                    break
                sink.sendall(data)
        for each in source, sink:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def serve():
        with contextlib.suppress(OSError):
            while ends := (server.accept()[0], socket.create_connection(("127.0.0.1", port))):
                for pair in ends, ends[::-1]:
                    threading.Thread(target=pump, args=pair, daemon=True).start()

    has_lost_one, port = threading.Event(), urlsplit(url).port
    server = story.cast.enter_context(socket.create_server(("127.0.0.1", 0)))
    threading.Thread(target=serve, daemon=True).start()
    return url.replace(f":{port}/", f":{server.getsockname()[1]}/")


@pytest.mark.parametrize("program_of_the_spare", ["mount", "check", "check that loses a login"])
@pytest.mark.parametrize("array", ["port", "initiator"])
def test_nor_one_that_was_left_under_the_name_of_3b9bbe59s_commands(make_story, array, program_of_the_spare):
    """A daemon plays that command, since it writes under any name, and an eviction removes its key."""
    story = make_story(array)
    older = story.machine("kvm1", "kvm1:observer", story.urls[:1])
    older.options += ["--workers", "0", "--sessions", "1"]
    story.fence(older)
    story.san.fault("stall", op="read", sectors="128+1")
    if program_of_the_spare == "mount":
        story.spare().start(wait=False)
    else:
        url = story.urls[1] if program_of_the_spare == "check" else losing_one_login(story, story.urls[1])
        command = subprocess.Popen([story.owner().program, "check", url, "--initiator-name",
                                    NAME.format("kvm1")], stdout=subprocess.DEVNULL)
        story.cast.callback(command.wait)
        story.cast.callback(command.kill)
    wait_until(lambda: any(each["op"] == "read" for each in story.san.held()), "its observer to have a key", 120)
    assert story.late_writes() == []


def admit_only(story, *more):
    names = [NAME.format(f"kvm1{end}") for end in ("", ":path2", ":observer", ":observer:path2")]
    story.san.options += [f"--admit={name}" for name in (*names, *more)]
    story.san.restart()


def ports_names_in(refusal):
    return re.search(r"Let the array admit (.*?)\. Or", refusal)[1].split(" and ")


def leave_writes_under_the_only_observers_name(story):
    peer = NAME.format("kvm9")
    admit_only(story, peer, f"{peer}:observer", f"{peer}:observer:at-2aceaf13", NAME.format("kvm1:observer:observer"))
    older = story.machine("kvm1", "kvm1:observer", story.urls[:1])
    older.options += ["--workers", "0", "--sessions", "1", "--no-old-writes"]
    story.queue_writes_of(older)
    older.pause()
    evict_under_its_ports_name(story, older)


def test_they_land_if_that_name_gets_a_key_unasked(make_story):
    story = make_story("initiator")
    leave_writes_under_the_only_observers_name(story)
    story.san.fault("stall", op="read", sectors="128+1")
    story.owner(story.urls[1:], "kvm2", without_guard="observers_name_must_be_cleared").start(wait=False)
    wait_until(lambda: any(each["op"] == "read" for each in story.san.held()), "its observer to have a key", 120)
    assert story.late_writes()


@pytest.mark.parametrize("command", ["mount", "check", "upgrade", "format"])
def test_nor_where_the_array_admits_only_that_name(make_story, command):
    story = make_story("initiator")
    leave_writes_under_the_only_observers_name(story)
    spare, before = story.spare(), registrations(story)
    if command == "mount":
        assert not spare.mounts()
        said = spare.log_tail(1)
    else:
        said = subprocess.run([spare.program, command, spare.url, "--initiator-name", NAME.format("kvm1"),
                               *["--force", "--skip-qualify"] * (command == "format")],
                              stderr=subprocess.PIPE, text=True, check=False).stderr
    assert ports_names_in(said) and registrations(story) == before
    assert story.late_writes() == []


def registrations(story):
    return sum(each["reserve_out"]["commands"] for each in story.san.counters().values() if "reserve_out" in each)


def evict_under_its_ports_name(story, host):
    command = [story.owner().program, "evict", story.urls[1], host.name, "--initiator-name",
               NAME.format("kvm9")]
    subprocess.run(command, check=True)


@pytest.mark.parametrize("way", ["the names of its ports", "the operator's word"])
def test_that_refusal_has_two_ways_on(make_story, way):
    story = make_story("nexus")
    admit_only(story)
    host = story.owner()
    if way == "the operator's word":
        assert host.mounts_once_vouched_for()
        host.stop()
    else:
        assert not host.mounts()
        admit_only(story, *ports_names_in(host.log_tail(1)))
    assert host.mounts()


def test_a_machine_that_has_tested_the_array_as_it_formatted_needs_neither(cast, tmp_path):
    name = NAME.format("kvm1")
    admitted = [f"--admit={name}", f"--admit={name}:observer"]
    san = cast.enter_context(San(tmp_path / "san", size="2G", arguments=admitted))
    host = Machine("kvm1", san.urls[0], tmp_path / "kvm1", "kvm1")
    cast.callback(host.remove)
    subprocess.run([host.program, "format", host.url, "--skip-qualify", "--initiator-name", name], check=True)
    assert host.mounts()


@pytest.mark.parametrize("array", ["nexus", "name", "initiator"])
def test_a_daemon_that_is_replaced_tests_the_array_with_its_own_key(make_story, array):
    """The note is removed, since an earlier release has left none."""
    story = make_story(array)
    admit_only(story)
    host = story.owner()
    host.options += ["--sessions", "2"]
    assert host.mounts_once_vouched_for()
    note, = (host.directory / "disk").glob("*.cleared")
    note.unlink()
    host.kill_daemon(RESTART)
    assert host.mounts()
    host.stop()
    assert host.mounts() == (array != "initiator")


def test_a_format_that_was_cut_off_makes_nobody_vouch(make_story):
    story = make_story("initiator")
    kill_a_format(story)
    format_again(story)
    assert story.spare().mounts()
    assert story.late_writes() == []


def test_nor_does_it_forget_a_host_of_the_volume_that_it_erased(make_story):
    story = make_story("initiator")
    story.fence(story.owner())
    wipe = story.san.fault("stall", op="write", sectors="128+1")
    with subprocess.Popen([program("atsfs"), "format", story.urls[1], "--force", "--skip-qualify"]) as command:
        try:
            wait_until(lambda: any(each["sector"] == 128 for each in story.san.held()), "its new slots")
        finally:
            command.kill()
    story.san.clear(wipe)
    format_again(story)
    assert not story.spare().mounts()
    assert story.late_writes() == []


@pytest.mark.parametrize("array", ARRAYS)
def test_only_an_array_with_one_key_for_a_name_must_admit_another(make_story, array):
    story, name = make_story(array), NAME.format("kvm1")
    story.san.options += [f"--admit={name}", f"--admit={name}:observer"]
    story.san.restart()
    machine = story.owner(story.urls[:1])
    machine.options += ["--sessions", "1"]
    assert machine.mounts_once_vouched_for()
    machine.stop()
    command = [machine.program, "format", story.urls[0], "--force", "--skip-qualify", "--initiator-name", name]
    done = subprocess.run(command, stderr=subprocess.PIPE, text=True, check=False)
    assert (done.returncode != 0) == (array == "initiator"), done.stderr
    if array == "initiator":
        story.san.options.append("--admit=" + done.stderr.split("let it admit ")[1].strip())
        story.san.restart()
        subprocess.run(command, check=True)


def test_a_machine_that_comes_back_gives_a_silent_twin_its_grace(make_story):
    def reads():
        return story.san.counters()["kvm1"]["read"]["commands"]

    story = make_story("name")
    subprocess.run([program("atsfs"), "format", story.urls[0], "--force", "--skip-qualify", "--grace", "300s",
                    "--stale-window", "600s"], check=True)
    first, twin = story.owner(), story.owner()
    assert first.mounts()
    first.stop()
    assert twin.mounts()
    twin.pause()
    before = reads()
    first.start(wait=False)
    wait_until(lambda: reads() > before + 70, "a watch of more than 3 s", 120)
    twin.resume()
    wait_until(lambda: not first.is_running(), "its refusal", 120)
    (twin.seen_at / "file").write_text("served")
    assert "fenced" not in twin.log_text()


def test_a_command_asks_the_array_only_under_a_name_that_has_its_key(make_story):
    """The second path's registration is late, and that path answers first."""
    story = make_story("initiator")
    san = story.san
    slow = san.fault("slow", portal=1, delay="100ms")
    late = san.fault("stall", op="reserve_out", portal=2, count=1)
    san.fault("stall", host="kvm1", op="write")
    with subprocess.Popen([story.owner().program, "format", ",".join(story.urls), "--force", "--skip-qualify",
                           "--initiator-name", NAME.format("kvm1")]) as command:
        try:
            wait_until(lambda: sum(each["op"] == "write" for each in san.held()) >= 3, "its writes", 120)
        finally:
            command.kill()
    san.clear(slow)
    san.clear(late)
    format_again(story)
    san.fault("stall", host="kvm1", op="read", sectors="128+1")
    story.spare().start(wait=False)
    wait_until(lambda: any(each["op"] == "read" for each in san.held()), "its observer to have a key", 120)
    assert story.late_writes() == []
