# A ring proxy that takes requests by itself

## The problem

[The ring proxies](tenants-apart.md) served calls: take, copy, answer. A lone request made three round trips between two processes, and a busy
socket [lost half of its rate](cost-of-ring-proxies.md). The proxies must stay, since a QEMU can make any access to its memory last for ever.

## Options

Only the last was built.

| Option | |
|---|---|
| Map the memory of root's QEMUs in the daemon | It weakens P12 for most hosts, and the benchmark would measure a path that tenants lack. |
| Have the daemon touch guest memory without blocking | tmpfs has no `RWF_NOWAIT`, and a fault waits for a punch before userfaultfd hears of it. |
| One pool of buffers that all proxies map | It needs no trimming, but each proxy would see every tenant's data. |
| Give the proxy credits, and let it decide what may start | The limits would live in two processes, and a cap could take effect only after the credits were spent. |
| **The proxy offers requests, and the worker starts them when it may** | The limits stay where they were. A stop must put the other offers back, which a ring could already do. |

## The design

The proxy waits on the kicks, and sends the interrupts. It shares a *hatch* with the daemon: a memory file with one *channel* for each worker that
serves the guest. A channel has a queue of *offers* to the worker, and one of *orders* from it. Each side rings the other's eventfd only if that sleeps.

- A ring is routed to a channel by a call from the core. Nothing travels with it, so the code that moved queues and their requests between threads is gone.
- A request of up to 128 KiB gets its pages on the *stage* from the proxy, which copies a write's data there before it offers that. The stage grows on demand from 16 to 512 KiB.
- Other requests get a piece of the *arena* from the worker, within [the lanes' bounds](export-memory.md). The array's socket reads and writes that piece, so a large request is copied once less than before.
- The daemon touches each page of the hatch first. Otherwise it would be charged to the QEMU, and could be in swap when the core needed it.
- The daemon no longer writes to a guest's eventfd, so the watchdog for those writes is gone. A QEMU that fills its counter stops only its own proxy.

## What it costs

Up to 64 offers of a capped guest are in the inflight table before they start, so a daemon that follows a crash runs those without waiting for the cap.
A guest has at most 1,024 requests on one worker, counting those that wait for space.
