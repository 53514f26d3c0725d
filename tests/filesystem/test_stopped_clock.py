"""P3 on a host that is itself a virtual machine, whose clock stops while it is paused."""

import struct
import time
from pathlib import Path

from lab_host import Host
from mounted import run
from processes import wait_until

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


def test_a_host_whose_clock_stood_still_does_not_answer_from_memory(cast):
    lab = cast.lab(hosts=1, cache="protected")
    library, behind = lab.directory / "slow_clock.so", lab.directory / "behind"
    run("clang-19", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-", "-o", library, input=SLOW_CLOCK)
    behind.write_bytes(bytes(8))
    peer, host = lab.hosts[0], Host("h1", lab.url, lab.directory / "h1")
    host.environment = {"LD_PRELOAD": str(library), "BEHIND": str(behind)}
    lab.hosts.append(host)
    reader = cast.holder(host.start().mount / "image").do("os.ftruncate(f, 64 * MiB); os.fsync(f)")
    time.sleep(3)

    host.pause()
    threads = Path(f"/proc/{host.pid}/task")
    wait_until(lambda: all(") T " in stat.read_text() for stat in threads.glob("*/stat")), "every thread to stop")
    paused = time.monotonic()
    lab.atsfs("evict", peer.mount, host.name)
    cast.holder(peer.mount / "image").do(SAVE)
    reader.begin("answer = os.pread(f, 1, 0)")
    seconds = int(time.monotonic() - paused) + 2
    with open(behind, "r+b") as file:
        file.write(struct.pack("q", seconds))
    time.sleep(max(0, paused + seconds + 0.05 - time.monotonic()))
    host.resume()
    assert not reader.has_answered(30) or reader.answer() != b"\0", "it read a zero for a peer's data"
