"""P3 and P10 on a host that is itself a virtual machine, whose clock stops while it is paused."""

import struct
import time
from contextlib import contextmanager

from lab_host import Host
from mounted import run
from processes import thread_states, wait_until

LAG_SECONDS = 2
SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"

SLOW_CLOCK = """
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  static volatile long* behind;
  if (!behind) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    behind = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("BEHIND"), O_RDONLY | O_CLOEXEC), 0);
  }
  int result = real(id, time);
  if (id == CLOCK_MONOTONIC || id == CLOCK_BOOTTIME) time->tv_sec -= *behind;
  return result;
}
"""


class VirtualHost(Host):
    def __init__(self, lab):
        super().__init__("h1", lab.url, lab.directory / "h1")
        library, self.behind = lab.directory / "slow_clock.so", lab.directory / "behind"
        run("clang-19", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-", "-o", library, input=SLOW_CLOCK)
        self.behind.write_bytes(bytes(8))
        self.environment = {"LD_PRELOAD": str(library), "BEHIND": str(self.behind)}
        lab.hosts.append(self)

    @contextmanager
    def clock_stopped(self):
        self.pause()
        wait_until(lambda: thread_states(self.pid) == {"T"}, "every thread to stop")
        paused = time.monotonic()
        yield
        seconds = int(time.monotonic() - paused) + 2
        with open(self.behind, "r+b") as file:
            file.write(struct.pack("q", seconds))
        time.sleep(max(0, paused + seconds + 0.05 - time.monotonic()))
        self.resume()


def test_a_host_whose_clock_stood_still_does_not_answer_from_memory(cast):
    lab = cast.lab(hosts=1, cache="protected")
    peer, host = lab.hosts[0], VirtualHost(lab)
    reader = cast.holder(host.start().mount / "image").do("os.ftruncate(f, 64 * MiB); os.fsync(f)")
    time.sleep(3)

    with host.clock_stopped():
        lab.atsfs("evict", peer.mount, host.name)
        cast.holder(peer.mount / "image").do(SAVE)
        reader.begin("answer = os.pread(f, 1, 0)")
    assert not reader.has_answered(30) or reader.answer() != b"\0", "it read a zero for a peer's data"


def test_a_host_whose_clock_stood_still_keeps_no_old_view_of_a_peers_file(cast):
    lab = cast.lab(hosts=1, cache="protected")
    peer, host = lab.hosts[0], VirtualHost(lab).start()
    writer = cast.holder(peer.mount / "image").do("os.ftruncate(f, 64 * MiB); os.fsync(f)")
    reader = cast.holder(host.mount / "image", "os.O_RDONLY")
    assert reader.ask("os.pread(f, 1, 0)") == b"\0"

    with host.clock_stopped():
        writer.do(SAVE)
        time.sleep(LAG_SECONDS)
    assert reader.ask("os.pread(f, 1, 0)") == b"A"


def test_a_late_read_that_vouches_for_one_request_holds_up_no_other(cast):
    lab = cast.lab(hosts=1, cache="protected")
    unlucky, other = (cast.holder(lab.hosts[0].mount / name).do("os.pwrite(f, bytes(4096), MiB)") for name in "ab")
    # The host also reads its superblock of its own accord, so stall until a read of the hole waits.
    for _ in range(10):
        lab.san.fault("stall", op="read", where="reply", sectors="0+1", count=1)
        unlucky.begin("os.pread(f, 1, 0)")
        if not unlucky.has_answered(1):
            break
        unlucky.answer()
    lab.san.wait_until_held()
    try:
        for step in ("os.fsync(f)", "os.pread(f, 1, 0)", "os.lseek(f, 0, os.SEEK_HOLE)"):
            other.begin(step)
            assert other.has_answered(10), f"{step} waits for another file's command"
            other.answer()
    finally:
        lab.san.clear()
