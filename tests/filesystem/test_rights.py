"""The daemon judges each caller by the owner and mode on the LUN, whatever the kernel remembers."""

import os
import random
import subprocess

import pytest
from test_against_ext4 import ext4  # noqa: F401
from test_restart import new_lab, start_program  # noqa: F401

from mounted import NOBODY
from processes import wait_until

TENANT, STAFF = 54321, 777
CAPABILITIES = {"chown": 0, "dac_override": 1, "dac_read_search": 2, "fowner": 3}
BECOME_NOBODY = f"""
import ctypes
libc = ctypes.CDLL(None)
libc.prctl(8, 1)  # PR_SET_KEEPCAPS
os.setgroups([{STAFF}]); os.setgid({NOBODY}); os.setuid({NOBODY})
def keep_only(mask):
    libc.capset((ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)(mask, mask))
def outcome(call):
    try:
        eval(call)
    except OSError as error:
        return errno.errorcode[error.errno]
"""
CALLS = [
    "os.stat('d/file')", "os.listdir('d')", "os.close(os.open('d/file', os.O_RDONLY))",
    "os.close(os.open('d/file', os.O_WRONLY))", "os.close(os.open('d/file', os.O_RDWR))",
    "os.close(os.open('d/file', os.O_RDONLY | os.O_TRUNC))", "os.truncate('d/file', 1)",
    "os.utime('d/file')", "os.utime('d/file', (1, 2))", "os.utime('d')",
    "os.getxattr('d/file', 'user.a')", "os.setxattr('d/file', 'user.b', b'')",
    "os.removexattr('d/file', 'user.a')", "os.setxattr('d', 'user.b', b'')",
    "os.close(os.open('d/new', os.O_RDWR | os.O_CREAT | os.O_EXCL, 0))", "os.mknod('d/node')", "os.mkdir('d/made')",
    "os.close(os.open('d', os.O_RDWR | os.O_TMPFILE))",
    "os.link(f\"/proc/self/fd/{(f := os.open('.', os.O_RDWR | os.O_TMPFILE))}\", 'd/linked', src_dir_fd=f) or os.close(f)",
    "os.unlink('d/doomed')", "os.rmdir('d/empty')", "os.rename('d/moved', 'e/moved')",
    "os.rename('d/rival', 'e/replaced')", "os.rename('d/sub', 'd/renamed')", "os.rename('e/sub', 'd/arrived')",
    f"os.chown('d/file', -1, {STAFF})", f"os.chown('d/file', -1, {TENANT})", "os.chmod('d/file', 0o642)",
    "os.chmod('e', 0o777)", f"os.chown('d/file', {NOBODY}, -1)", f"os.chown('d/file', {TENANT}, -1)",
]


def make_scene(root, seed):
    choices = random.Random(seed)
    root.mkdir()
    root.chmod(0o777)
    for name in "d/ e/ d/empty/ d/sub/ e/sub/ d/file d/doomed d/moved d/rival e/replaced".split():
        path = root / name
        path.mkdir() if name.endswith("/") else path.touch()
        os.setxattr(path, "user.a", b"")
        os.chown(path, choices.choice([NOBODY, TENANT, TENANT]), choices.choice([NOBODY, STAFF, TENANT]))
        mode = choices.getrandbits(9) | choices.getrandbits(9)
        path.chmod(mode | choices.choice([0, 0o1000]) if name.endswith("/") else mode)


@pytest.mark.parametrize("privilege", [None, "a user namespace", *CAPABILITIES])
def test_the_daemon_alone_judges_as_ext4_does(ext4, new_lab, start_program, privilege):
    host = new_lab(without_guard="kernel_judges_rights").hosts[0]
    caller = start_program(host).do(f"roots = os.open('.', 0), os.open('{ext4}', 0)").do(BECOME_NOBODY)
    caller.do(f"keep_only({1 << CAPABILITIES[privilege] if privilege in CAPABILITIES else 0})")
    if privilege == "a user namespace":
        caller.do("libc.unshare(0x10000000)")
    calls = [call for call in CALLS if "chown" not in call or privilege != "a user namespace"]
    # The daemon is asked for an open, and then for a truncate. Only the kernel knows that they are one call.
    in_two_steps = "os.close(os.open('d/file', os.O_RDONLY)) or os.truncate('d/file', 0)"
    asked = calls, [in_two_steps if "O_TRUNC" in call else call for call in calls]
    seen = set()
    for seed in range(12):
        outcomes = []
        for which, root in enumerate([host.mount, ext4]):
            make_scene(root / f"{seed}", f"{privilege} {seed}")
            caller.do(f"os.chdir(roots[{which}]); os.chdir('{seed}')")
            outcomes.append(dict(zip(calls, caller.ask(f"[outcome(call) for call in {asked[which]}]"))))
        assert outcomes[0] == outcomes[1], seed
        seen |= set(outcomes[0].values())
    assert seen == {None, "EACCES", "EPERM"} or privilege in CAPABILITIES


@pytest.mark.parametrize("without_guard", [None, "daemon_judges_rights"])
def test_a_former_owner_changes_nothing(new_lab, start_program, without_guard):
    lab = new_lab(hosts=2, without_guard=without_guard)
    host, peer = lab.hosts
    caller = start_program(host).do(BECOME_NOBODY).do("keep_only(0)")
    calls = {"file": "os.chmod(f, 0o666)", "times": "os.utime(f, (1, 2))", "directory": "os.chmod(f, 0o777)",
             "group": f"os.chown(f, -1, {STAFF})", "exported": "os.chmod(f, 0o666)"}
    for name, call in calls.items():
        path = host.mount / name
        path.mkdir() if name in ("directory", "group") else path.touch()
        os.chown(path, NOBODY, NOBODY)
        if name == "exported":
            lab.atsfs("export", path, "--file", path := host.directory / "export")
        caller.do(f"f = os.open('{path}', os.O_RDONLY)")
        os.chown(peer.mount / name, TENANT, TENANT)
        assert caller.ask(call) == (None if without_guard else "EPERM"), name


@pytest.mark.parametrize("way", ["mount", "export"])
def test_an_open_meets_a_mode_that_the_kernel_has_missed(new_lab, start_program, way):
    """The answer by which the kernel judges is held up while a peer changes the mode."""
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    (peer.mount / "image").write_text("secret")
    (peer.mount / "image").chmod(0o644)
    path = host.mount / "image"
    if way == "export":
        lab.atsfs("export", path, "--file", path := host.directory / "export")
    caller = start_program(host).do(BECOME_NOBODY).do(f"keep_only(0); f = os.open('{path}', os.O_PATH)")
    root = lab.json("inspect", lab.url, "root", "/image")["records"][0]["sector"]
    stall = lab.san.fault("stall", host=host.name, op="read", sectors=f"{root}+1", count=1)
    caller.begin("answer = open(f'/proc/self/fd/{f}').read()")
    lab.san.wait_until_held()
    (peer.mount / "image").chmod(0o600)
    lab.san.clear(stall)
    assert caller.answer() == "EACCES"


@pytest.mark.parametrize("call", ["os.unlink('d/image')", "os.rename('d/image', 'd/mine')"])
def test_a_change_of_names_is_judged_once_they_are_locked(new_lab, start_program, call):
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    (directory := peer.mount / "d").mkdir()
    (directory / "image").touch()
    directory.chmod(0o777)
    caller = start_program(host).do(BECOME_NOBODY).do("keep_only(0)")
    bucket = lab.json("inspect", lab.url, "bucket", "/d")["records"][0]["sector"]
    stall = lab.san.fault("stall", host=host.name, op="compare_and_write", sectors=f"{bucket}+1", count=1)
    caller.begin(call)
    lab.san.wait_until_held()
    directory.chmod(0o1777)
    lab.san.clear(stall)
    assert caller.answer() == "EPERM" and os.listdir(directory) == ["image"]


def test_a_writer_still_truncates_a_file_with_a_set_user_id_bit(new_lab, start_program):
    """The kernel clears that bit in the writer's name."""
    host = new_lab().hosts[0]
    (path := host.mount / "file").write_text("text")
    path.chmod(0o4666)
    start_program(host).do(BECOME_NOBODY).do("keep_only(0); os.truncate('file', 1)")
    assert (path.stat().st_size, path.stat().st_mode & 0o7777) == (1, 0o666)


def test_a_descriptor_truncates_a_set_user_id_file_whatever_its_mode(new_lab, start_program):
    host = new_lab().hosts[0]
    (path := host.mount / "file").write_text("text")
    path.chmod(0o4644)
    start_program(host).do("f = os.open('file', os.O_RDWR)").do(BECOME_NOBODY).do("keep_only(0); os.ftruncate(f, 1)")
    assert (path.stat().st_size, path.stat().st_mode & 0o7777) == (1, 0o644)


def make_staffs_image(host):
    (directory := host.mount / "d").mkdir()
    (directory / "image").touch()
    for path, mode in (directory, 0o770), (directory / "image", 0o660):
        os.chown(path, 0, STAFF)
        path.chmod(mode)
    return directory / "image"


@pytest.fixture
def hidden_from_the_daemon(new_lab):
    """Gives an image on a host whose daemon has a PID namespace of its own."""
    host = new_lab().hosts[0]
    image = make_staffs_image(host)
    host.stop()
    daemon = subprocess.Popen(["unshare", "--pid", "--fork", "--kill-child", host.program, "mount", host.url, host.mount,
                               "--host", host.name, "--run-directory", host.run_directory, "--metrics", "off"])
    try:
        wait_until(image.exists, "the mount")
        yield host, image
    finally:
        daemon.kill()
        daemon.wait()


def test_a_hidden_caller_has_only_the_rights_that_its_request_shows(hidden_from_the_daemon, start_program):
    """The kernel's verdict on its other groups may rest on an old mode, so they do not count."""
    host, image = hidden_from_the_daemon
    image.parent.chmod(0o755)
    caller = start_program(host).do(BECOME_NOBODY).do("keep_only(0)")
    for user, group, answer in (0, STAFF, "EACCES"), (0, TENANT, "EACCES"), (0, NOBODY, None), (NOBODY, TENANT, None):
        os.chown(image, user, group)
        assert caller.ask("open('d/image', 'r+').close()") == answer
    assert start_program(host).ask("open('d/image', 'r+').close()") is None
    os.chown(image, 0, TENANT)
    capable = start_program(host).do(BECOME_NOBODY).do(f"keep_only({1 << CAPABILITIES['dac_override']})")
    assert capable.ask("open('d/image', 'r+').close()") == "EACCES"


def test_the_groups_count_when_a_program_of_roots_asks_for_its_real_user(new_lab, start_program):
    host = new_lab().hosts[0]
    make_staffs_image(host)
    caller = start_program(host).do(f"os.setgroups([{STAFF}]); os.setgid({NOBODY}); os.setresuid({NOBODY}, 0, 0)")
    assert caller.ask("os.access('d/image', os.W_OK)") is True
