# A process for each socket's guest memory

This cures T1, T3 and T4.

## The problem

A QEMU can make a page fault or an `mmap` on its memory last as long as it likes. The first [stops a worker](bugs/punched-ring.md). The
second [locks the daemon's whole address space](bugs/punch-while-sharing.md), so the heartbeat stops whichever thread calls it.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | |
|---|---|
| A thread for each guest | Cures T3, but shares the address space. |
| `pread` and `pwrite` in place of a mapping | hugetlbfs has no `write`, and the dirty log needs an atomic OR. |
| The whole vhost-user conversation in another process | Changes what a daemon keeps for the next. |
| **Only the touching of memory in another process** | The socket, the eventfds and the saved state stay as they are. |

## The design

Each connection has a *ring proxy*, `atsfs-rings`. It maps the guest's memory, the dirty log and the inflight table, and serves calls of a
fixed size, in order and in batches: take, copy, answer, put back, mark. Data passes through 256 KiB that it shares with the daemon alone. No thread
waits for a call.

- The proxy is killed with its daemon. It stores only from user mode, so a killed one stores nothing when its page fault ends.
- The inflight table already allows a death between any two stores, so a proxy may be killed at any time. A daemon that is leaving, or whose
  QEMU has gone, kills one that has kept it waiting for 3 s.
- If a proxy dies, the connection goes on with another. Hanging up on QEMU, which was tried first, [lost guests](bugs/killed-ring-proxy-gives-up-the-lease.md).
- A thread of its own starts and reaps each. At first the core started it, but that reads the machine's disk beside the heartbeat.
- It is the daemon's own program, by `/proc/self/exe`, so an upgrade cannot mix versions.
- A socket is not read while eight of its killed proxies have yet to end. So endless reconnects leave few processes.
- It [joins its QEMU's cgroup](bugs/sparse-memory-is-charged-to-the-daemon.md).
- One call takes up to 16 small requests, as far as the lane has room, and arms an empty ring. A capped image gives one at a time.

## What it costs

[Another entry](cost-of-ring-proxies.md) has the benchmark's figures. These led to the design.

Thousands of 4 KiB requests a second at depth 32, from `./dev bench one-image --quick --rounds 3 --front-ends vhost --latencies 200us`, alternating
with the old daemon. They are rough: four cores of a busy machine.

| | Reads | Overwrites |
|---|---|---|
| Before | 48, 43, 30 | 64, 42, 60 |
| A message for each call | 8.8, 4.8, 1.5 | 2.4, 3.1, 3.4 |
| Before, in a later and quieter run | 81, 96, 82 | 79, 93, 60 |
| Calls in batches, in that run | 16, 18, 21 | 16, 18, 21 |
| Before, in a third run of single rounds | 45, 32, 35 | 30, 41, 38 |
| **Many requests in one take**, in that run | 38, 47, 46 | 26, 47, 32 |

The last run had twice as many busy threads as the machine has cores, so it shows only that the fivefold loss is gone. A lone
request still takes three round trips: take, copy and answer. The daemon no longer polls a ring, nor holds interrupts back in a crowd.

## What was not tested

Memory on hugetlbfs, a proxy in a cgroup of libvirt's, and the bound on proxies that are slow to end.
