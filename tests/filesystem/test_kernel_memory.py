"""What the kernel remembers, pages and sizes, gives no wrong answer when another host has changed
the file. Each test runs under this machine's kernel and under Debian 12's."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import os
import re
import select
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cast import peek
from floods import READ, WRITE, Requests
from kernels import OldestKernel, ThisKernel

from imitation import pass_to_a_guest
from mounted import MiB, fails_with, opened, run, set_lock, succeeds
from processes import ROOT, program, thread_states, wait_until

READER_LAG, PAGE_LIFE = 2, 1
OLD, NEW = b"old!" * 1024, b"new!" * 1024
_numbers = itertools.count()


@pytest.fixture(scope="module")
def lab(make_shared_lab):
    return make_shared_lab(hosts=2, size="16G", grace="60s", stale_window="60s", latency="200us")


@pytest.fixture(scope="module", params=["this", "oldest"])
def kernel(request, lab, tmp_path_factory):
    with contextlib.ExitStack() as cleanup:
        if request.param == "this":
            yield ThisKernel(lab.hosts[0])
        else:
            yield OldestKernel(lab, tmp_path_factory.mktemp("guest"), cleanup)


@pytest.fixture
def file(lab):
    """A new file of eight bytes, as the other host sees it."""
    path = lab.hosts[1].mount / f"file{next(_numbers)}"
    path.write_bytes(b"AAAAAAAA")
    lab.wait_for_release(path.name)  # a target that opened before that would be refused after a change
    return path


def overwrite(path, data, offset=0):
    with opened(path) as descriptor:
        os.pwrite(descriptor, data, offset)


def grow(path):
    overwrite(path, b"BBBBBBBB", 8)


def shrink(path):
    """The daemon soon tells the kernel of growth, but has no way to tell it of this."""
    os.truncate(path, 4)


def numbered(count):
    return b"".join(bytes([number]) * MiB for number in range(count))


def cached_reads(call):
    """What each way into the page cache answers. A mapping comes last, since it empties the cache."""
    routes = [("sendfile",), ("splice",), ("splice", "readahead"), ("mmap",)]
    return {call("read", route, 0, 4, *options) for route, *options in routes}


def test_no_read_returns_what_a_peer_has_overwritten(kernel, file):
    file.write_bytes(OLD)
    with kernel.open(file.name, "<") as call:
        assert cached_reads(call) == {"old!"}
        overwrite(file, NEW)
        time.sleep(READER_LAG)
        assert cached_reads(call) == {"new!"}
        for route in ("sendfile", "splice", "aio", "uring"):
            assert call("read", route, 0, 4, "direct") == "new!"


@pytest.mark.parametrize("size", [16, 4097, 8192, 5 * MiB])
def test_asynchronous_reads_follow_a_peer_past_the_old_end(kernel, file, size):
    with kernel.open(file.name, "<") as call:
        overwrite(file, b"end", size - 3)
        wait_until(lambda: call("read", "aio", size - 3, 9) == "end", "the new size", 30)
        assert call("read", "uring", size - 3, 9) == "end"
        assert call("read", "splice", size - 1, 1) == "d"  # no page came with it


def test_a_lock_brings_the_size_at_once(kernel, file):
    with kernel.open(file.name, "<") as call:
        grow(file)
        assert call("flock", "sync", 0, "-") == "0"
        assert call("read", "aio", 8, 99) == "BBBBBBBB"


def test_no_read_succeeds_after_a_delete(kernel, file):
    with kernel.open(file.name, "<") as call:
        assert cached_reads(call) == {"AAAA"}
        file.unlink()
        time.sleep(PAGE_LIFE)
        assert cached_reads(call) <= {"ESTALE", "EIO", "SIGBUS"}


def test_a_file_can_be_mapped_but_not_executed(kernel, file):
    file.write_text("#!/bin/sh\necho it ran\n")
    file.chmod(0o755)
    with kernel.open(file.name, "<") as call:
        assert call("read", "mmap", 0, 4) == "#!/b"
    assert "Permission denied" in kernel.shell(f"{kernel.directory}/{file.name}")


def test_a_mapping_shows_a_write_through_its_own_descriptor(kernel, file):
    with kernel.open(file.name, "<>") as call:
        assert call("read", "mmap", 0, 8, "rewritten") == "new!AAAA"


def test_programs_that_prefer_sendfile_still_copy(kernel, file):
    assert kernel.shell(f"busybox cat {kernel.directory}/{file.name}") == "AAAAAAAA"


def test_a_loop_device_reads_what_a_peer_wrote(kernel, file):
    file.write_bytes(OLD)
    path = f"{kernel.directory}/{file.name}"
    device = kernel.shell(f'loop=$(losetup -f); losetup -r $loop {path} && echo $loop')
    read = f"dd if={device} bs=4096 count=1 iflag=direct status=none | head -c 4"
    try:
        assert kernel.shell(read) == "old!"
        overwrite(file, NEW)
        wait_until(lambda: kernel.shell(read) == "new!", "the new data", 30)
    finally:
        kernel.shell(f"losetup -d {device}")


@pytest.mark.parametrize("route", ["sync", "aio", "uring"])
@pytest.mark.parametrize("peer_writes", [False, True], ids=["alone", "after_a_peer"])
def test_a_large_append_keeps_its_order(kernel, file, route, peer_writes):
    with kernel.open(file.name, ">>") as call:
        if peer_writes:
            grow(file)
        before = file.read_bytes()
        assert call("write", route, 0, 24, "numbered") == str(24 * MiB)
        assert call("write", route, 0, "CC") == "2"
    assert file.read_bytes() == before + numbered(24) + b"CC"


@pytest.mark.parametrize("size", [0, 3, 16, 5 * MiB])
def test_rwf_append_finds_the_end_that_a_peer_made(kernel, file, size):
    with contextlib.ExitStack() as descriptor:
        call = descriptor.enter_context(kernel.open(file.name, "<>"))
        file.write_bytes(b"B" * size)
        if size < 8:
            assert call("write", "sync", 0, 3, "append", "numbered") == "EBUSY"
            descriptor.close()
            call = descriptor.enter_context(kernel.open(file.name, "<>"))
        assert call("write", "sync", 0, 3, "append", "numbered") == str(3 * MiB)
        assert call("write", "sync", 0, "CC", "append") == "2"
    assert file.read_bytes() == b"B" * size + numbered(3) + b"CC"


@pytest.mark.parametrize("route", ["sync", "aio", "uring"])
@pytest.mark.parametrize("knows", ["nothing", "by_stat", "by_notice"])
def test_a_plain_write_at_the_old_end_is_interrupted_once(kernel, file, route, knows):
    with kernel.open(file.name, "<>") as call:
        grow(file)
        if knows == "by_stat":
            call("stat", "sync", 0, "-")
        if knows == "by_notice":
            wait_for_growth(call)
        assert call("write", route, 8, "CC", "once") == "EINTR"
        assert file.read_bytes() == b"AAAAAAAABBBBBBBB"
        assert call("write", route, 8, "CC", "once") == "2"
        assert call("write", route, 0, "DD", "append", "once") == "2"
    assert file.read_bytes() == b"AAAAAAAACCBBBBBBDD"


@pytest.mark.parametrize("change, result", [
    (("write", "sync", 0, "CC", "append"), b"AAAACC"),
    (("write", "uring", 0, 3, "append", "numbered"), b"AAAA" + numbered(3)),
    (("write", "sync", 8, "CC"), b"AAAA" + bytes(4) + b"CC"),
    (("write", "aio", 8, "CC"), b"AAAA" + bytes(4) + b"CC"),
    (("write", "uring", 8, "CC"), b"AAAA" + bytes(4) + b"CC"),
    (("truncate", "sync", 8, "-"), b"AAAA" + bytes(4)),
], ids=["append", "large_append", "sync", "aio", "uring", "truncate"])
def test_after_a_peers_shrink_the_file_must_be_opened_again(kernel, file, change, result):
    with kernel.open(file.name, "<>") as call:
        shrink(file)
        assert (call(*change), file.read_bytes()) == ("EBUSY", b"AAAA")
    assert "open it again" in kernel.log()
    with kernel.open(file.name, "<>") as call:
        assert call(*change, "once").isdigit()
    assert file.read_bytes() == result


def test_a_truncate_to_the_true_size_mends_a_descriptor(kernel, file):
    with kernel.open(file.name, "<>") as call:
        shrink(file)
        assert call("truncate", "sync", 4, "-") == "0"
        assert call("write", "uring", 0, "CC", "append", "once") == "2"
        assert call("write", "uring", 8, "DD", "once") == "2"
    assert file.read_bytes() == b"AAAACC" + bytes(2) + b"DD"


def append_beside_a_stat(kernel, file, change, route="uring"):
    """The kernel places the append, and cannot send it until it has fetched the data."""
    with opened(kernel.directory / file.name) as descriptor:
        words = [descriptor, "write", route, 0, "CC", "append", "late", "once"]
        with subprocess.Popen([program("file-call"), *map(str, words)], pass_fds=[descriptor],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as writer:
            assert writer.stdout.readline() == "placed\n"
            change(file)
            assert os.fstat(descriptor).st_size != 8
            return writer.communicate()[0].strip(), file.read_bytes()


@pytest.mark.parametrize("route", ["sync", "aio", "uring"])
@pytest.mark.parametrize("change, outcome", [(grow, ("EINTR", b"AAAAAAAABBBBBBBB")),
                                             (shrink, ("EBUSY", b"AAAA"))], ids=["grow", "shrink"])
def test_a_stat_does_not_disguise_an_append(lab, file, change, outcome, route):
    assert append_beside_a_stat(ThisKernel(lab.hosts[0]), file, change, route) == outcome


def test_a_slow_stat_does_not_give_the_kernel_a_size_from_before_the_lease(lab, file):
    host = lab.hosts[0]
    path = host.mount / file.name
    root, last_copy = (copy["sector"] for copy in lab.json("inspect", lab.url, "root", f"/{file.name}")["records"])
    with ThisKernel(host).open(file.name, "<>") as call, opened(path) as other, \
            ThreadPoolExecutor(2) as threads:
        reads = lab.san.fault("stall", host=host.name, op="read", where="reply",
                              sectors=f"{root}+1", count=3)
        lab.san.wait_until_held()  # the daemon's own look, so that it misses the growth
        grow(file)
        stat = threads.submit(os.fstat, other)
        lab.san.wait_until_held(3)  # it reads the root again once it sees the new lease
        os.truncate(file, 8)
        set_lock(other, fcntl.F_RDLCK, 101)
        # The kernel would drop the answer if this ended first.
        writes = lab.san.fault("stall", host=host.name, op="compare_and_write", where="reply",
                               sectors=f"{last_copy + 8}+{2**30}")
        write = threads.submit(call, "write", "uring", 0, "XX")
        lab.san.wait_until_held(4)
        lab.san.clear(reads)
        stat.result()
        lab.san.clear(writes)
        assert (write.result(), call("write", "uring", 0, "CC", "append")) == ("2", "2")
    assert file.read_bytes() == b"XXAAAAAACC"


def write_as_qemu_without_locks(kernel, file, route):
    """A migration's target: it seeks to the end at the switchover, and repeats no call."""
    with kernel.open(file.name, "<>") as call:
        grow(file)
        wait_for_growth(call)
        overwrite(file, b"EEEE", 16)
        assert call("seek", "sync", 0, "-") == "20"
        answers = [call("write", route, offset, "CC", "once") for offset in (8, 16, 0, 24, 20)]
        kernel.shell(f"wc -c {kernel.directory}/{file.name}")
        answers.append(call("write", route, 0, "DD", "append", "once"))
        return set(answers), call("truncate", "sync", 27, "-", "once")


@pytest.mark.parametrize("route", ["sync", "aio", "uring"])
def test_nothing_is_interrupted_after_a_seek_to_the_end(kernel, file, route):
    assert write_as_qemu_without_locks(kernel, file, route) == ({"2"}, "0")
    assert file.read_bytes() == b"CCAAAAAACCBBBBBBCCEECC\0\0CCD"


def test_another_descriptors_seek_does_not_disturb_a_guest(lab, file):
    kernel = ThisKernel(lab.hosts[0])
    with kernel.open(file.name, "<") as onlooker:
        grow(file)
        with kernel.open(file.name, "<>") as guest:
            assert onlooker("seek", "sync", 0, "-") == "16"
            assert [guest("write", "aio", offset, "CC", "once") for offset in (8, 20, 2)] == ["2"] * 3


def append_after_an_older_descriptors_copy(lab, file):
    """The file is opened again, and so gets a second inode, while the copy is under way."""
    host = lab.hosts[0]
    path, source = host.mount / file.name, host.mount / f"{file.name}.source"
    source.write_bytes(b"CCCC")
    with opened(path) as first, opened(source) as original, ThreadPoolExecutor(1) as thread:
        grow(file)
        os.pwrite(first, b"A", 0)
        os.pwrite(original, b"C", 0)  # under its lease, the copy reads nothing but the data
        last_copy = lab.json("inspect", lab.url, "root", f"/{source.name}")["records"][1]["sector"]
        stall = lab.san.fault("stall", host=host.name, op="read", count=1,
                              sectors=f"{last_copy + 8}+{2**30}")
        copy = thread.submit(os.copy_file_range, original, first, 4, 0, 16)
        lab.san.wait_until_held()
        with opened(path, os.O_WRONLY | os.O_APPEND) as second:
            lab.san.clear(stall)
            assert copy.result() == 4
            os.write(second, b"DD")
    return file.read_bytes()[16:]


def test_an_append_follows_growth_through_another_inode(lab, file):
    assert append_after_an_older_descriptors_copy(lab, file) == b"CCCCDD"


def test_io_uring_may_write_where_a_file_ended_before_it_was_opened(kernel, file):
    with kernel.open(file.name, "<"):
        pass
    grow(file)
    with kernel.open(file.name, "<>") as call:
        assert call("write", "uring", 8, "CC") == "2"
    assert file.read_bytes() == b"AAAAAAAACCBBBBBB"


@pytest.mark.parametrize("asks", [False, True], ids=["unaware", "after_stat"])
@pytest.mark.parametrize("change, result", [(grow, b"CCBBBBBB"), (shrink, b"CC")])
def test_a_guest_is_never_refused_at_an_old_size(lab, file, change, result, asks):
    with opened(lab.hosts[0].mount / file.name) as descriptor:
        change(file)
        set_lock(pass_to_a_guest(descriptor), fcntl.F_RDLCK, 101)
        os.lseek(descriptor, 0, os.SEEK_END)  # as QEMU does when it takes an image
        if asks:
            os.fstat(descriptor)
        call = run(program("file-call"), descriptor, "write", "uring", 8, "CC", "once", pass_fds=[descriptor])
    assert (call.stdout, file.read_bytes()[8:]) == ("2\n", result)


@pytest.mark.parametrize("asks", [False, True], ids=["unaware", "after_stat"])
@pytest.mark.parametrize("change", [grow, shrink])
@pytest.mark.parametrize("route", ["sync", "aio"])
def test_a_guest_needs_no_seek_to_write_whole_sectors(lab, file, route, change, asks):
    with opened(lab.hosts[0].mount / file.name) as descriptor:
        change(file)
        set_lock(pass_to_a_guest(descriptor), fcntl.F_RDLCK, 101)
        if asks:
            os.fstat(descriptor)
        call = run(program("file-call"), descriptor, "write", route, 512, "C" * 512, "once", pass_fds=[descriptor])
    assert (call.stdout, file.read_bytes()[512:]) == ("512\n", b"C" * 512)


def test_a_guest_is_asked_for_its_other_writes_again_only_once(lab, file):
    with opened(lab.hosts[0].mount / file.name) as descriptor:
        grow(file)
        set_lock(pass_to_a_guest(descriptor), fcntl.F_RDLCK, 101)
        answers = [run(program("file-call"), descriptor, "write", "aio", offset, "CC", "once", pass_fds=[descriptor])
                   for offset in (8, 8, 10, 12)]
    assert [answer.stdout.strip() for answer in answers] == ["EINTR", "2", "2", "2"]


@pytest.mark.parametrize("route", ["sync", "aio", "uring"])
@pytest.mark.parametrize("offset, flags, answer", [
    (MiB, (), "2"), (2 * MiB, (), "2"), (3 * MiB, (), "2"), (0, ("append",), "EBUSY")])
def test_a_guest_that_has_not_sought_is_asked_again_after_a_shrink(lab, file, route, offset, flags, answer):
    os.truncate(file, 2 * MiB)
    with opened(lab.hosts[0].mount / file.name) as descriptor:
        shrink(file)
        set_lock(descriptor, fcntl.F_RDLCK, 101)
        call = run(program("file-call"), descriptor, "write", route, offset, "CC", *flags, pass_fds=[descriptor])
    assert call.stdout.strip() == answer
    assert file.read_bytes() == (b"AAAA" if flags else b"AAAA".ljust(offset, b"\0") + b"CC")


@pytest.mark.parametrize("seeks", [False, True], ids=["unaware", "after_a_seek"])
@pytest.mark.parametrize("change", [grow, shrink])
@pytest.mark.parametrize("disguise", ["lock", "name"])
def test_no_append_is_misplaced_for_passing_for_qemu(lab, file, disguise, change, seeks):
    with contextlib.ExitStack() as cleanup:
        if disguise == "name":
            name = Path("/proc/self/comm")
            cleanup.callback(name.write_text, name.read_text().strip())
            name.write_text("qemu-impostor")
        descriptor = cleanup.enter_context(opened(lab.hosts[0].mount / file.name))
        change(file)
        before = file.read_bytes()
        if disguise == "lock":
            set_lock(descriptor, fcntl.F_RDLCK, 101)
        if seeks:
            os.lseek(descriptor, 0, os.SEEK_END)
        if change is shrink and not seeks:
            with fails_with(errno.EBUSY):
                os.pwritev(descriptor, [b"CC"], 0, os.RWF_APPEND)
        else:
            os.pwritev(descriptor, [b"CC"], 0, os.RWF_APPEND)
            before += b"CC"
    assert file.read_bytes() == before


def test_an_append_by_a_program_named_like_qemu_keeps_a_peers_data(cast):
    host, peer = cast.lab().hosts
    ours, theirs = cast.program(host.mount, name="qemu-backup"), cast.program(peer.mount)
    for name in "abcde":
        (peer.mount / name).write_bytes(b"0" * 512)
        ours.do(f"f = os.open('{name}', os.O_RDWR)")
        theirs.do(f"with opened('{name}', os.O_WRONLY | os.O_APPEND) as f: os.write(f, b'P' * 512); os.fsync(f)")
        ours.ask("os.pwritev(f, [b'Q' * 512], 0, os.RWF_APPEND)")
        ours.do("os.close(f)")
        assert peek(peer.mount / name, 512) == b"P", "the peer's append is overwritten"


@pytest.mark.parametrize("change, result", [(grow, b"AAACCAAABBBBBBBB"), (shrink, b"AAACC")], ids=["grow", "shrink"])
def test_a_write_that_starts_below_every_size_is_never_refused(kernel, file, change, result):
    with kernel.open(file.name, "<>") as call:
        change(file)
        assert call("write", "aio", 3, "CC", "once") == "2"
    assert file.read_bytes() == result


@pytest.mark.parametrize("aio", ["native", "io_uring"])
@pytest.mark.parametrize("size", [MiB, 3 * MiB], ids=["shrunk", "grown"])
def test_qemu_without_locks_is_never_refused(lab, file, size, aio):
    os.truncate(file, 2 * MiB)
    options = f"driver=file,filename={lab.hosts[0].mount / file.name},locking=off"
    words = ["qemu-io", "--nocache", f"--aio={aio}", "--image-opts", options]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as qemu:
        assert qemu.stdout.read(len("qemu-io> ")) == "qemu-io> "
        os.truncate(file, size)
        assert "wrote 4096/4096" in qemu.communicate("write -P 67 4k 4k\n")[0]
    assert file.read_bytes()[4096:8192] == b"C" * 4096


def test_qemus_lock_does_not_misplace_an_append(lab, file):
    with opened(lab.hosts[0].mount / file.name, os.O_RDWR | os.O_APPEND) as descriptor:
        shrink(file)
        set_lock(descriptor, fcntl.F_RDLCK, 101)
        with fails_with(errno.EBUSY):
            os.write(descriptor, b"CC")
    assert file.read_bytes() == b"AAAA"


@pytest.mark.parametrize("route", ["sync", "aio", "uring"])
@pytest.mark.parametrize("peer_writes", [False, True], ids=["alone", "after_a_peer"])
def test_rwf_noappend_does_not_append(kernel, file, route, peer_writes):
    with kernel.open(file.name, ">>") as call:
        if peer_writes:
            grow(file)
        before = file.read_bytes()
        answer = call("write", route, 0, "DD", "noappend")
    # The flag came with Linux 6.9.
    assert (answer, file.read_bytes()) in [("2", b"DD" + before[2:]), ("EOPNOTSUPP", before)]


@pytest.mark.parametrize("route", ["aio", "uring"])
@pytest.mark.parametrize("change", [grow, shrink])
def test_a_failed_write_does_not_undo_what_a_peer_did(kernel, file, route, change):
    """The kernel tidies up after it, by truncating the file to the size that it remembers."""
    with kernel.open(file.name, "<>") as call:
        change(file)
        before = file.read_bytes()
        assert call("write", route, 100, "CC", "unmapped") == "EFAULT"
        assert call("write", route, 1 << 46, "CC") == "EFBIG"
    assert file.read_bytes() == before


def fail_a_write_beside_a_stat(kernel, file, route):
    """The kernel's truncate waits for the lease, and the kernel drops answers to stat meanwhile."""
    with kernel.open(file.name, "<>") as call, ThreadPoolExecutor(1) as thread:
        with opened(file) as writer:
            os.pwrite(writer, b"A", 0)
            failing = thread.submit(call, "write", route, 100, "CC", "unmapped")
            time.sleep(0.5)
            os.pwrite(writer, b"BBBBBBBB", 8)
            os.close(os.dup(writer))
            assert (kernel.directory / file.name).stat().st_size == 16
        assert failing.result() == "EFAULT"
    return file.read_bytes()


@pytest.mark.parametrize("route", ["aio", "uring"])
def test_a_stat_does_not_let_a_failed_write_cut_off_a_peers_data(lab, file, route):
    assert fail_a_write_beside_a_stat(ThisKernel(lab.hosts[0]), file, route) == b"AAAAAAAABBBBBBBB"


def append_after_growth(kernel, file, route, growth):
    """Returns what an interrupted append has left, of which one piece starts at the true end."""
    os.truncate(file, 8)
    with kernel.open(file.name, ">>") as call:
        overwrite(file, b"B" * growth, 8)
        answer = call("write", route, 0, 24, "numbered", "once")
        left = file.read_bytes()[8 + growth:]
        # The daemon may have just told the kernel of the new size, as it does unasked.
        return b"" if (answer, left) == (str(24 * MiB), numbered(24)) else left


@pytest.mark.parametrize("route", ["aio", "uring"])
@pytest.mark.parametrize("growth", [MiB, 7 * MiB])
def test_an_interrupted_append_leaves_none_of_its_pieces(kernel, file, route, growth):
    assert append_after_growth(kernel, file, route, growth) == b""


@pytest.mark.parametrize("part", [1, 512])
def test_an_interrupted_append_of_many_parts_leaves_none_of_its_pieces(lab, file, part):
    """The kernel cuts it after every 256 parts, however short they are."""
    with opened(lab.hosts[0].mount / file.name, os.O_RDWR | os.O_APPEND | os.O_DIRECT) as log:
        overwrite(file, b"B" * 256 * part, 8)
        requests = Requests(1, part)
        requests.submit_parts(log, 512)
        (outcome,) = requests.outcomes()
    left = file.read_bytes()[8 + 256 * part:]
    assert (outcome, left) in ((-errno.EINTR, b""), (512 * part, b"f" * 512 * part))


def test_a_seek_does_not_vouch_for_a_write_that_came_before_it(lab, file):
    """That may be an append, which lets go of the inode's lock if the size rises as it is placed."""
    host = lab.hosts[0]
    with opened(host.mount / file.name, os.O_RDWR | os.O_DIRECT) as descriptor:
        grow(file)
        assert os.fstat(descriptor).st_size == 16
        requests = Requests(1, 2)
        lease = lab.san.fault("stall", host=host.name, op="compare_and_write")
        try:
            requests.submit(WRITE, descriptor, 8)
            assert os.lseek(descriptor, 0, os.SEEK_END) == 16
        finally:
            lab.san.clear(lease)
        assert requests.outcomes() == {-errno.EINTR: 1}
    assert file.read_bytes() == b"AAAAAAAABBBBBBBB"


def test_an_interrupted_write_vouches_for_no_other_at_its_offset(kernel, file):
    """That may be an append which it has overtaken, and looks just like this plain write."""
    with kernel.open(file.name, "<>") as call:
        grow(file)
        wait_for_growth(call)
        answers = [call("write", "aio", 8, text, "once") for text in ("CC", "DD", "CC")]
    assert (answers, file.read_bytes()) == (["EINTR", "EINTR", "2"], b"AAAAAAAACCBBBBBB")


@pytest.mark.parametrize("is_guest, outcome", [(False, -errno.EINTR), (True, 2)], ids=["program", "guest"])
def test_a_seek_in_a_crowd_vouches_only_for_a_guest(make_lab, is_guest, outcome):
    """With so many requests out, the kernel may be holding back an append that was placed earlier."""
    lab = make_lab(hosts=2, size="4G", grace="60s", stale_window="60s")
    (host, peer), crowd = lab.hosts, 1010  # just short of the window, so that nobody sleeps
    (peer.mount / "file").write_bytes(b"AAAAAAAA")
    lab.wait_for_release("file")
    with opened(host.mount / "file", os.O_RDWR | os.O_DIRECT) as descriptor, ThreadPoolExecutor(1) as thread:
        grow(peer.mount / "file")
        if is_guest:
            set_lock(pass_to_a_guest(descriptor), fcntl.F_RDLCK, 101)
        reads, write = Requests(crowd, 2), Requests(1, 2)
        seeker = Path(f"/proc/self/task/{thread.submit(threading.get_native_id).result()}/stack")
        host.pause()
        try:
            for _ in range(crowd):
                reads.submit(READ, descriptor, 0)
            seek = thread.submit(os.lseek, descriptor, 0, os.SEEK_END)
            wait_until(lambda: "fuse_do_getattr" in seeker.read_text(), "the seek")
        finally:
            host.resume()
        assert (seek.result(), reads.outcomes()) == (16, {2: crowd})
        write.submit(WRITE, descriptor, 8)
        assert write.outcomes() == {outcome: 1}


@pytest.mark.parametrize("by_the_same_thread", [False, True])
def test_in_a_crowd_the_next_write_of_the_same_bytes_is_no_repetition(make_lab, by_the_same_thread):
    """It may be an append that the kernel has held back."""
    lab = make_lab(hosts=2, size="4G", grace="60s", stale_window="60s")
    (host, peer), crowd = lab.hosts, 1010
    (peer.mount / "file").write_bytes(b"AAAAAAAA")
    with opened(host.mount / "file", os.O_RDWR | os.O_DIRECT) as descriptor, ThreadPoolExecutor(1) as thread:
        def write_once():
            return ctypes.CDLL(None).pwrite(descriptor, b"CC", ctypes.c_size_t(2), ctypes.c_long(8))

        grow(peer.mount / "file")
        reads = Requests(crowd, 2)
        writer = Path(f"/proc/self/task/{thread.submit(threading.get_native_id).result()}/stack")
        host.pause()
        try:
            for _ in range(crowd):
                reads.submit(READ, descriptor, 0)
            first = thread.submit(write_once)
            wait_until(lambda: "request_wait_answer" in writer.read_text(), "the write")
        finally:
            host.resume()
        assert (first.result(), reads.outcomes()) == (-1, {2: crowd})
        assert (thread.submit(write_once).result() if by_the_same_thread else write_once()) == -1
        # The daemon may see that the crowd has gone only after that write, and then asks once more.
        assert 2 in (thread.submit(write_once).result() for _ in range(2))


@pytest.mark.parametrize("route", ["aio", "uring"])
@pytest.mark.parametrize("old_size", [MiB, 7 * MiB])
def test_a_large_append_keeps_its_order_past_an_old_size(kernel, file, route, old_size):
    os.truncate(file, old_size)
    with kernel.open(file.name, ">>") as call:
        os.truncate(file, 0)
        call("stat", "sync", 0, "-")
        assert call("write", route, 0, 24, "numbered") == str(24 * MiB)
    assert file.read_bytes() == numbered(24)


@pytest.mark.parametrize("route", ["sync", "aio", "uring"])
@pytest.mark.parametrize("asks", [False, True], ids=["unaware", "after_stat"])
def test_rwf_noappend_at_the_old_size_does_not_append(kernel, file, route, asks):
    with kernel.open(file.name, ">>") as call:
        shrink(file)
        if asks:
            call("stat", "sync", 0, "-")
        answer = call("write", route, 8, "DD", "noappend")
    assert answer in ("EBUSY", "EOPNOTSUPP") and file.read_bytes() == b"AAAA"


@pytest.mark.parametrize("flags", [(), ("append",)], ids=["plain", "append"])
def test_aio_that_extends_the_file_goes_where_its_flags_say(kernel, file, flags):
    for words, data in ((("C" * 9,), b"C" * 9), ((3, "numbered"), numbered(3))):
        file.write_bytes(b"AAAAAAAA")
        with kernel.open(file.name, "<>") as call:
            grow(file)
            before = file.read_bytes()
            assert call("write", "aio", 8, *words, *flags) == str(len(data))
        assert file.read_bytes() == (before if flags else before[:8]) + data


def wait_for_growth(call):
    wait_until(lambda: call("read", "aio", 8, 1) == "B", "the new size", 30)


@pytest.mark.parametrize("words, result", [(("aio", 8, "CC", "append"), b"BBBBBBBBCC"),
                                           (("sync", 8, "CC", "direct"), b"CCBBBBBB")],
                         ids=["aio_append", "sync_plain"])
def test_other_writes_pass_once_the_kernel_knows_of_growth(kernel, file, words, result):
    with kernel.open(file.name, "<>") as call:
        grow(file)
        wait_for_growth(call)
        assert call("write", *words) == "2"
    assert file.read_bytes()[8:] == result


def test_every_piece_of_a_refused_aio_write_is_refused(kernel, file):
    """The first piece ends below the new size, and the last beyond it."""
    with kernel.open(file.name, "<>") as call:
        overwrite(file, b"B" * (3 * MiB // 2), 8)
        wait_for_growth(call)
        assert call("write", "aio", 8, 3, "numbered", "once") == "EINTR"
        assert file.read_bytes()[8:] == b"B" * (3 * MiB // 2)
        assert call("write", "aio", 8, 3, "numbered") == str(3 * MiB)
    assert file.read_bytes()[8:] == numbered(3)


def test_an_aio_write_is_not_judged_by_its_callers_next_call(kernel, file):
    with kernel.open(file.name, "<>") as call:
        grow(file)
        wait_for_growth(call)
        answer = call("write", "aio", 8, "CC", "then_append", "once")
    assert (answer, file.read_bytes()[8:]) == ("EINTR", b"BBBBBBBBCC")


def test_the_daemon_looks_into_no_caller(make_lab, tmp_path):
    """A user can keep whoever touches its memory, or most of its /proc, waiting beyond any signal."""
    lab = make_lab(size="4G")
    kernel, file = ThisKernel(lab.hosts[0]), lab.hosts[1].mount / "file"
    file.write_bytes(b"AAAAAAAA")
    trace = tmp_path / "trace"
    words = ["strace", "-f", "-o", trace, "-e", "trace=%file,process_vm_readv,vfork", "-p", str(kernel.host.pid)]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            with kernel.open(file.name, "<>") as call:
                shrink(file)
                call("write", "aio", 8, "CC")
                call("truncate", "sync", 8, "-")
        finally:
            tracer.terminate()
    assert "process_vm_readv" not in trace.read_text()
    children = set(re.findall(r"vfork.* = (\d+)$", trace.read_text(), re.MULTILINE))
    looks = re.findall(r'^(\d+) .*"/proc/\d+/([^"]*)"', trace.read_text(), re.MULTILINE)
    looked_at = {entry for thread, entry in looks if thread not in children}
    assert looked_at and looked_at <= {"comm", "task"}  # neither takes a lock that a user can hold
    assert {entry for thread, entry in looks if thread in children} <= {"exe"}


def test_appenders_on_two_hosts_lose_nothing_while_others_ask_for_the_size(lab, file):
    """Answers to stat race with the appends, and the kernel takes some of them and drops others."""
    paths = [host.mount / file.name for host in lab.hosts]
    done = threading.Event()

    def keep_asking(path):
        while not done.is_set():
            path.stat()

    def append(path, writer):
        flags, call_flags = (os.O_APPEND, 0) if writer % 2 else (0, os.RWF_APPEND)
        records = [f"{writer}:{number}:{'x' * (number % 7)};".encode() for number in range(60)]

        def attempt(record):
            with opened(path, os.O_WRONLY | flags) as descriptor:
                os.pwritev(descriptor, [record], 0, call_flags)

        for record in records:
            wait_until(lambda: succeeds(lambda: attempt(record)), "the lease")
            time.sleep(0.01)
        return records

    with ThreadPoolExecutor(6) as threads:
        askers = [threads.submit(keep_asking, path) for path in paths]
        try:
            written = list(threads.map(append, [paths[0]] * 2 + [paths[1]] * 2, range(4)))
        finally:
            done.set()
    assert [asker.result() for asker in askers] == [None, None]
    found = [record + b";" for record in file.read_bytes()[8:].split(b";")[:-1]]
    assert sorted(found) == sorted(itertools.chain(*written))


def test_a_program_may_truncate_to_the_old_size(kernel, file):
    with kernel.open(file.name, "<>") as call:
        grow(file)
        assert call("truncate", "sync", 8, "-") == "0"
    assert file.read_bytes() == b"AAAAAAAA"


def test_no_read_succeeds_after_a_fence(lab, kernel, file):
    with kernel.open(file.name, "<") as call:
        assert cached_reads(call) == {"AAAA"}
        lab.atsfs("evict", lab.hosts[1].mount, kernel.name)
        time.sleep(PAGE_LIFE)
        assert cached_reads(call) <= {"EIO", "SIGBUS"}
    path = f"{kernel.directory}/{file.name}"
    wait_until(lambda: kernel.shell(f"cat {path}") == "AAAAAAAA", "the host to rejoin")


def test_an_asynchronous_read_at_the_end_fails_after_a_fence_or_a_delete(lab, kernel, file):
    def fails_with(error):
        return all(call("read", route, at, 4) == error for route in ("aio", "uring") for at in (8, MiB))

    path = f"{kernel.directory}/{file.name}"
    with kernel.open(file.name, "<") as call:
        lab.atsfs("evict", lab.hosts[1].mount, kernel.name)
        wait_until(lambda: fails_with("EIO"), "an error in place of the end of the file", 30)
    wait_until(lambda: kernel.shell(f"echo B >>{path}; cat {path}") == "AAAAAAAAB", "the rejoin")
    with kernel.open(file.name, "<") as call:
        file.unlink()
        wait_until(lambda: fails_with("ESTALE"), "an error in place of the end of the file", 30)


def ends_when_killed_in_a_notice(host, file, connections, patience):
    """A notice of a new size waits for a page whose read is outstanding, and here is never sent."""
    def is_held_up():
        return "D" in thread_states(host.pid)

    with contextlib.ExitStack() as cleanup:
        connections.mkdir()
        run("mount", "-t", "fusectl", "none", connections)
        cleanup.callback(run, "umount", connections)
        connection = connections / str(os.minor(host.mount.stat().st_dev))
        (connection / "max_background").write_text("0")
        read_ahead = "import os, sys; os.posix_fadvise(os.open(sys.argv[1], 0), 0, 0, 3)"
        reader = cleanup.enter_context(
            subprocess.Popen(["/usr/bin/python3", "-c", read_ahead, host.mount / file.name]))
        cleanup.callback(run, "sh", "-c", f"echo 1 >{connection}/abort", check=False)
        wait_until(lambda: "fuse_get_req" in Path(f"/proc/{reader.pid}/stack").read_text(), "the read")
        grow(file)
        wait_until(lambda: all(time.sleep(0.05) or is_held_up() for _ in range(10)), "the notice")
        daemon = os.pidfd_open(host.pid)
        cleanup.callback(os.close, daemon)
        os.kill(host.pid, signal.SIGKILL)
        has_ended = bool(select.select([daemon], [], [], patience)[0])
    host.kill()
    return has_ended


def test_a_daemon_can_be_killed_while_the_kernel_holds_up_a_new_size(make_lab, tmp_path):
    lab = make_lab(hosts=2, size="4G")
    file = lab.hosts[1].mount / "file"
    file.write_bytes(b"AAAAAAAA")
    assert ends_when_killed_in_a_notice(lab.hosts[0], file, tmp_path / "connections", 30)


def test_the_sender_of_notices_holds_nothing_but_the_device(lab):
    """Not even stderr, whose end the caller of `mount --background` may be waiting for."""
    def held(thread):
        with contextlib.suppress(OSError):
            return [os.readlink(descriptor) for descriptor in (thread / "fd").iterdir()]

    threads = Path(f"/proc/{lab.hosts[0].pid}/task")
    wait_until(lambda: ["/dev/fuse"] in map(held, threads.iterdir()), "such a thread", 10)


@pytest.fixture
def without_guard(make_lab, monkeypatch):
    def make(guard):
        monkeypatch.setenv("ATSFS_REMOVE_GUARD", guard)
        lab = make_lab(size="4G", bin_directory=ROOT / "build-hooks/bin")
        file = lab.hosts[1].mount / "file"
        file.write_bytes(b"AAAAAAAA")
        make.lab = lab
        return ThisKernel(lab.hosts[0]), file
    return make


def test_without_its_guard_an_asynchronous_read_ends_early(without_guard):
    kernel, file = without_guard("kernel_hears_of_a_peers_growth")
    with kernel.open(file.name, "<") as call:
        grow(file)
        time.sleep(READER_LAG)
        assert call("read", "aio", 8, 8) == ""


def test_without_its_guard_an_append_misses_the_end(without_guard):
    kernel, file = without_guard("foreign_size_outdates_a_node")
    with kernel.open(file.name, "<>") as call:  # with O_APPEND, the gap would be refused
        shrink(file)
        call("write", "sync", 0, "CC", "append")
    assert file.read_bytes() == b"AAAA" + bytes(4) + b"CC"


def test_without_its_guard_the_kernel_restores_the_old_size(without_guard):
    kernel, file = without_guard("foreign_size_outdates_a_node")
    with kernel.open(file.name, "<>") as call:
        shrink(file)
        call("write", "aio", 100, "CC", "unmapped")
    assert file.read_bytes() == b"AAAA" + bytes(4)


def test_without_its_guard_a_repeated_append_overwrites_a_peers_data(without_guard):
    kernel, file = without_guard("interruption_raises_the_size")

    def is_overwritten():
        file.write_bytes(b"AAAAAAAA")
        with kernel.open(file.name, ">>") as call:
            grow(file)
            call("write", "sync", 0, "CC")
        return file.read_bytes() == b"AAAAAAAACCBBBBBB"

    wait_until(is_overwritten, "an append that comes before the daemon's own notice")


def test_without_its_guard_a_guest_without_locks_is_interrupted(without_guard):
    kernel, file = without_guard("seek_to_the_end_renews_a_node")
    assert "EINTR" in write_as_qemu_without_locks(kernel, file, "aio")[0]


def test_without_its_guard_an_append_misses_growth_through_another_inode(without_guard):
    _, file = without_guard("moving_end_makes_no_node_current")
    assert append_after_an_older_descriptors_copy(without_guard.lab, file) == b"DDCC"


def test_without_its_guard_an_interrupted_append_leaves_pieces(without_guard):
    kernel, file = without_guard("pieces_are_refused_together")
    wait_until(lambda: append_after_growth(kernel, file, "aio", MiB), "such an append")


def test_without_its_guard_a_deleted_file_seems_to_end(without_guard):
    kernel, file = without_guard("read_at_the_end_gets_its_error")
    with kernel.open(file.name, "<") as call:
        file.unlink()
        time.sleep(READER_LAG)
        assert call("read", "aio", 8, 4) == ""


def test_without_its_guard_a_killed_daemon_cannot_end(without_guard, tmp_path):
    kernel, file = without_guard("size_notice_lets_the_daemon_end")
    assert not ends_when_killed_in_a_notice(kernel.host, file, tmp_path / "connections", 1)
