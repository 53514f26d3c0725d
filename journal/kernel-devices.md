# Kernel devices: pass-through on each path, and no io_uring

**Result.** On a kernel device we send SG_IO from threads to each path, and use neither the multipath map nor io_uring. The block
layer resends commands unseen, and let an fsync succeed after a write was lost. This holds, but newer kernels take pass-through by io_uring too, and [we use that](kernel-workers.md).

## The problem

We had meant to open `/dev/mapper/X`, send data through io_uring, and use pass-through only for
COMPARE AND WRITE and reservations. But `src/device/device.h` promises that no copy of a command is
left when a call returns, that nothing of an earlier incarnation is alive when a new one registers,
and that a flush never vouches for a lost write. Between us and the array, the kernel queues, retries
and logs in again by itself.

## What the kernel does

One experiment, on Linux 6.1 with open-iscsi against atsfs-san: write 4 KiB without a flush; hold a
second write inside the array; cut the array's power, losing its cache.

| The second write went through | The array saw | The program saw |
|---|---|---|
| the block layer (`dd oflag=direct`) | it aborted; a login; the write again, refused with the power-on notice; the write a third time | success, and then a successful fsync. **The first write was gone.** |
| SG_IO (`sg_dd blk_sgio=1`) | it aborted; a login; no second copy | `DID_TRANSPORT_DISRUPTED` |

io_uring goes through the same block layer as the first row. In both runs `ioerr_cnt` rose by 2, for
the lost command and for the notice, and the connection's `local_port` changed.

From reading 6.1's source, not from experiment:

- SG_IO allows a command no retries. It is queued again only if it was not sent, or if the array
  answered that it did not run.
- One such answer is the power-on notice, when the ALUA handler is attached. So even pass-through
  does not always see the notice.
- `ioerr_cnt` rises before the kernel decides to retry, and for every sender.

## The options

| | For | Against |
|---|---|---|
| Through the map | multipathd does the failover | It resends a write on another path while the first copy may still land ([trap 3](../docs/testing.md#traps)), and `queue_if_no_path` keeps writes without bound. |
| io_uring on the members | no threads | The experiment above. Errors become an errno, and the size is what the kernel last read, which under a reservation may be nothing. |
| `/dev/sg*`, asynchronously | no thread for each command | A dead process's commands stay in the kernel, and we found nothing that tells when they have ended. |
| **SG_IO from threads** | No retries, the array's own answer, and a killed process cannot finish dying before its commands do. | A thread, two wake-ups and a copy for each command. A killed daemon lingers. |

The last makes the hard case a plain `flock`: the lock outlives every command of its holder. With the
wait removed (`kernel_path_drains_first`), the tests see a killed daemon's and a fenced daemon's
writes land under the new key.

Only the last option was built, and **its speed has not been measured**: the only kernel paths at
hand were in an emulated guest. If it proves too slow, io_uring on the members could carry data on
LUNs that have no cache to lose. The lock file would then have to be registered with the ring, so
that it outlives the requests.

## Noticing a lost cache

Refusing LUNs with a volatile cache would have been simplest, but LIO has one. The reservation's
generation restarts at power-on, but other hosts raise it again. The count of failures sees a notice
whoever received it, and the port sees a login to an array that sends no notice, as LIO does. A false
alarm only sends unflushed writes again. One of our own failed commands can raise one, if another
reply is handled first; so can a busy array.

## Wrong guesses

- That an observer which borrows the daemon's key need only test each path once. `atsfs status` failed
  while a path was being restored, in the test of a lost path. It now moves to another path.
- That an evicted daemon finds out at once. If the kernel holds writes on every path, it cannot probe
  its key until they are back. It only waits, so that was left.
- That it then never finds out. A conflict may be heard before the reset's notice has closed the path. It is then the next incarnation
  that waits, for the old one's locks. The test knew only the first order, and now forces this one too.

## Commands beside a daemon

Neither a mount nor a command that writes replaces the key of a mounted host of another name, since the array then takes
two machines for one. A command goes by `host` in the settings, or the machine's name. If this machine had mounted under another, give that as `--this-host`.

| Command, on a device | While this machine has it mounted | Otherwise |
|---|---|---|
| `status`, `check`, `hosts`, `ls`, `events`, `inspect` | Reads under the daemon's key, and cannot register or write. Fails if the daemon is fenced. | Takes the locks and a key of its own, and a mount is refused until it ends. If the paths have a dead daemon's key, it reads under that instead, and fails if a takeover removes it meanwhile. |
| `format`, `qualify`, `check --repair`, `grow`, `evict`, a second `mount` | Refused. Give `grow` and `evict` the mount point. | Takes the locks. A key of its own replaces a dead daemon's, whose takeover then costs a reset. |
