# Corking libiscsi's socket

**Result.** Corking libiscsi's socket made writes at depth 32 two and a half times as fast, so we kept the library. It no longer
holds: [an initiator of our own](own-initiator.md) replaced it.

**The problem.** One thread does all of a host's I/O. libiscsi sends each header and each payload with its
own system call, on a socket with Nagle's algorithm off, so a write is two packets.

Commands issued in one turn of the event loop are queued, and then sent between TCP_CORK on and off. Measured
with 4 KiB writes through the Device to atsfs-san on loopback (protected cache, no added latency), in three
alternating runs of 2 s, on a shared machine with a load average of 17:

| Depth | Cork | Writes a second | Median, us | System time for a write, us |
|---|---|---|---|---|
| 1 | off | 14,452 / 14,053 / 13,683 | 66 / 71 / 72 | 28 / 30 / 31 |
| 1 | on | 13,707 / 14,814 / 11,380 | 70 / 64 / 89 | 28 / 27 / 30 |
| 32 | off | 70,521 / 66,284 / 73,826 | 431 / 461 / 403 | 13 / 14 / 12 |
| 32 | on | 186,064 / 173,942 / 175,311 | 161 / 171 / 168 | 3.6 / 3.6 / 3.4 |

We expected a gain at depth 1 too, and there is none above the noise. At depth 32 it is 2.5 times. To see the
loser, set `cork` to false in `IscsiConnection::send`.

An initiator of our own could send a batch in one system call. At about 4.7 us of CPU for a write, one thread
already carries more than the whole cluster's load, so we kept the library.

It has since been [replaced](own-initiator.md), because it hid failed commands.
