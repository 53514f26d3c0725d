# Workers on kernel devices

**Result.** Every worker sends on all of the host's own paths, from its own thread: through a ring of its own where the `bsg` driver takes
`io_uring_cmd` (Linux 7.1), and through one thread that waits in SG_IO elsewhere. No session or key is added. This holds. On a quiet machine rings make 1.3 of the map's rate at 4 KiB,
but only 0.5 to 0.7 at 1 MiB, and threads 0.6 to 0.7: see [the figures](older-figures.md#against-a-thick-lun). [Those below](#figures) are older.

## The problem

Most customers have Fibre Channel or multipath, and those had no workers. Every command went from the core to a thread and back, through
a fresh buffer, and nobody had measured it.

## How a command is sent

Thousands of the guest's instructions for a 4 KiB write to `scsi_debug`, at depth 128, from a trial program:

| | Linux 6.1 | 7.2 | The kernel retries | A lock outlives a killed process's command |
|---|---|---|---|---|
| SG_IO on threads | 21 | 27 | no | yes |
| `sg`, asynchronously | 18 | 22 | no | **no** |
| **`bsg` with `io_uring_cmd`** | absent | 11 | no | yes, on the `bsg` node |
| io_uring on the disk | 9 | 12 | **yes** | yes |

A path's first ordinary command is the test: an old kernel refuses it unsent, and threads take over. Reading Linux 7.3's driver showed four things more.

- **A ring cannot put a command at the head of the queue.** So heartbeats, claims and reservation commands still go by SG_IO, on threads that no guest's command can occupy.
- **A request is freed only when its sender's thread next runs.** A worker that waits for swap could hold all of a disk's requests, and the heartbeat would wait for one.
  So rings get half of them, and the rest of a flood goes by threads. One dependence remains: a path that is down cannot come up until that worker has run,
  since nothing else can show that its commands have ended.
- **A killed process does not wait for its rings.** The lock in `/run` is gone at once, and a successor would register its key under the old writes. A command
  keeps only the `bsg` node open, so that is locked too. With that lock removed, the test sees the old writes land under the new key. Registering the old lock
  with each ring would also have served version 0.2, but a ring is taken down some time after its process ends, and each `atsfs status` meanwhile would borrow a key from nobody.
- **It can fail with ENOMEM before sending,** because it may not wait for memory. Threads take those too.

## Why the data is still copied

A path that falls silent is given up at once, and its commands go on another while the kernel still has them. A late read would then land in memory that has been
reused, and a late write would carry what was put there since. So each command has a buffer of its own. Each thread now keeps those, and a read's
is marked once in each page where it used to be zeroed. A mark that survives makes the read a short transfer, where the zeros would have passed for data.

## Who shares what

Over iSCSI a worker has one session. Here that would tie a guest to one cable, and leave it without a worker when that is pulled. So a path has one loan, for all
workers, and each command takes the least busy path that is lent. The rules of the loan are unchanged but for one. The notice of a lost cache may go to multipathd,
or sit in another worker's ring. So on an array with a volatile cache a worker looks at the kernel's count of failures after each read, as the core does, and a
read that finds news there does not count.

## Figures

`./dev bench multipath` (and `multipath-threads`) runs two guests on exports in one emulated host with four CPUs, beside O_DIRECT and io_uring on the map.
**The target of 0.8 is missed in these runs, and they prove little: the machine had six to eight times more work than cores,** and two rounds of one
subject differ by a factor of two. A guest that boots on so busy a machine can also misjudge its clock, which skews the rates but not the CPU times.
Requests a second, and the emulator's CPU us for each, on Linux 7.3 at 200 us, in two rounds:

| | The map | Rings | Ratio |
|---|---|---|---|
| 4 KiB reads | 1,733, 2,619; 694, 504 | 1,117, 1,035; 1,030, 1,350 | 0.64, 0.40 |
| 4 KiB overwrites | 1,245, 2,687; 879, 659 | 1,340, 1,297; 773, 1,219 | 1.08, 0.48 |
| 1 MiB reads | 139, 289; 8,000, 5,200 | 64, 139; 22,600, 13,500 | 0.46, 0.48 |
| 1 MiB overwrites | 210, 280; 5,100, 4,800 | 86, 168; 15,100, 10,100 | 0.41, 0.60 |

In another run's one round of 4 KiB reads, the map made 1,133, rings 798 and 029c4ce 375. The threads have no figure yet.
At 1 MiB we suppose that the rest is the copy, which an emulated CPU makes and the map leaves to the emulator's own DMA. A version without it has not been built.

## Wrong guesses

- That open-iscsi would do for the benchmark. The emulated network stack took 1.5 ms of each request, and hid every difference: at 1 MiB even 029c4ce
  matched the map. The host now has two virtio-scsi adapters, which is nearer to Fibre Channel.
- That each connection could lock the `bsg` node for itself. `qualify` opens one disk several times, and waited for its own lock.
- That rings were all that was needed. With fresh, zeroed buffers, and guests that emulation left too slow to be moved to workers, the ratios were 0.11 to 0.25.
