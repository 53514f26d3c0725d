"""What follows the commit of a change of names is done before it is answered, also by the next daemon."""

import pytest


def first_sector(lab, kind, path):
    return lab.json("inspect", lab.url, kind, path)["records"][0]["sector"]


def cut_after_commit(cast, lab, call, path):
    """Its daemon dies once the inode of `path` has been changed. Returns the caller."""
    host = lab.hosts[0]
    caller = cast.program(host.mount)
    stall = lab.san.fault("stall", host.name, op="compare_and_write", where="reply", existing=True,
                          sectors=f"{first_sector(lab, 'inode', path)}+1")
    caller.begin(call)
    lab.san.wait_until_held()
    host.kill_daemon()
    lab.san.clear(stall)
    return caller


def lab_with_files(cast):
    lab = cast.lab()
    maker = cast.program(lab.hosts[1].mount).do("os.makedirs('d/empty'); os.mkdir('e')")
    maker.do("for name in 'd/disk', 'd/new': os.mknod(name)")
    return lab


def test_a_replaced_file_is_stale_on_a_peer_once_the_rename_has_returned(cast):
    lab = lab_with_files(cast)
    host, peer = lab.hosts
    user = cast.holder(peer.mount / "d/disk")
    mover = cut_after_commit(cast, lab, "os.rename('d/new', 'd/disk')", "/d/new")
    host.start(wait=False)
    assert mover.answer() is None
    assert user.ask("os.pwrite(f, b'lost', 0)") == "ESTALE"


@pytest.mark.parametrize("call, path, directories", [
    ("os.rename('d/new', 'e/new')", "/d/new", "de"),
    ("os.unlink('d/new')", "/d/new", "d"),
    ("os.rmdir('d/empty')", "/d/empty", "d"),
])
def test_the_times_of_its_directories_move(cast, call, path, directories):
    lab = lab_with_files(cast)
    host, peer = lab.hosts
    before = {name: (peer.mount / name).stat().st_mtime_ns for name in directories}
    caller = cut_after_commit(cast, lab, call, path)
    host.start()
    assert caller.answer() is None
    assert all((peer.mount / name).stat().st_mtime_ns > before[name] for name in directories)


@pytest.mark.parametrize("call", ["os.mkdir('e/made')", "os.mknod('e/made')"])
def test_so_does_that_of_a_new_name(cast, call):
    """Its daemon dies as it would write the time."""
    lab = lab_with_files(cast)
    host, peer = lab.hosts
    before = (peer.mount / "e").stat().st_mtime_ns
    caller = cast.program(host.mount)
    lab.san.fault("stall", host.name, op="compare_and_write", count=1, sectors=f"{first_sector(lab, 'inode', '/e')}+1")
    caller.begin(call)
    lab.san.wait_until_held()
    host.kill_daemon().start()
    assert caller.answer() is None
    assert (peer.mount / "e").stat().st_mtime_ns > before
