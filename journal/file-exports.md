# A connection for each running disk

**Result.** `atsfs export IMAGE --file PATH` mounts one more FUSE connection, whose root is that image. Behind it is the mount's own
`Filesystem`, so locks, migration, resume and the kept records were not written again. One thread reads it, and a guest that must wait is not read.
A prototype made 1.18 of a thick LUN's reads and 1.35 of its overwrites with 16 guests. `./dev bench host --front-ends file` measures the product.

**The problem.** The kernel has one queue for all files of a mount. At 029c4ce 16 guests made 0.57 of a thick LUN's reads and 0.52 of its overwrites,
and a quiet guest's p99 beside reads of holes was 1,440 ms against 3. vhost-user-blk has neither fault, but Proxmox and plain libvirt open a file.

## Ways to deliver requests

A filesystem that does nothing, with four threads, in the worst of three runs. Rates are thousands a second for 16 guests. The last two
columns are a quiet file's p99 in ms, beside a flood of 1 MiB requests.

| | Reads | Writes | Beside hole reads | Beside writes | Why not |
|---|---|---|---|---|---|
| One queue | 321 | 321 | 1,309 | 27 | |
| Cloned descriptors | 355 | 339 | 1,342 | 29 | it is still one queue |
| io_uring | 322 | 293 | 20 | 15 | a writer hung when the server was killed |
| A connection, reached by passthrough | 428 | 265 | 1.0 | 1.8 | Linux 6.9, and the inode stays locked through each `pwrite` |
| **A connection, mounted** | 449 | 403 | 0.9 | 1.4 | |

It is mounted elsewhere, and not over the image's name, which could then be neither renamed nor deleted.

## What is shared

A `Connection` has the device, libfuse's session and greeting, and the kernel's window. The mount is connection 0. An opening or a node is
named after the request that made it, so ids carry the connection's number. Numbers are given out in turn, since a notice can outlast its export. libfuse takes a thread key for each session, which allows 959 exports.

The kernel must be given a MiB of present pages for each read of a request. So the tables of requests are **the threads'**, and an idle export has
no buffer: a test holds 125 of them to 64 KiB each. The connection's number is written into a buffer before the kernel fills it, so the next daemon knows whom to answer.
What a connection holds of a thread's memory is bounded by [its lane](export-memory.md).

## Not reading, without a deadlock

Whatever takes room in a lane must end without any later request's being read. Three things would not.

- **A wait for a lock**, whose unlock is behind it. It takes no room, and the 65th gets `ENOLCK`. An unlock is never one, though `flock` sends it as one.
- **A notice of growth** locks the file's last page, whose read may be behind the writes that wait for that notice. After a second the connection is read regardless, and
  a read or write that finds no room meanwhile gets `EINTR`. That takes a program that maps the file, and a resize at the same time.
- **A request under `--hold`** waits for a resume, which comes by the control socket. But a killed QEMU does not end while we hold a request of its, and the kernel sends no
  interrupt for asynchronous ones. So a child looks twice a second at `/proc/PID/stat` of a held guest.

A cap stops the reading too, so a `stat`, a `close` or an unlock waits until the requests before it have been paid for. Under a test's cap of 4 KiB a second,
the program that would have lifted it never started: it had inherited the descriptor. Not built: reading on, and parking capped writes in the daemon, which spends on capped guests
the memory that the others share. At 10 MiB a second the wait is a tenth of a second for each MiB.

## Two departures from the plan

**No page cache.** A read that would fill the kernel's cache is refused, so `mmap` fails, and on older kernels `sendfile`. No disk needs them, and the image's own path has both.
Otherwise the keeper would have to [drop pages](page-cache.md) on every connection, and a drop could wait for a read that a cap keeps unread.

**`O_APPEND` is allowed.** [The append rule](appends.md) gives a new opening a new node when a peer has changed the size, and a root cannot be replaced. But while nobody has
it open, no append can be on its way. So the first open raises the kernel's size and makes the root current. Later ones share an old node, as one long-lived
descriptor on the mount does, and QEMU's seek renews it. Only the answer to the open's own `GETATTR` can lower the size. If the kernel drops that, for a `stat` that crossed a shrink, an
append leaves a gap, and overwrites nothing.

The prototype had to ask for `FUSE_HANDLE_KILLPRIV_V2`, or each write looked an attribute up. Mounted, 1,000 writes are 1,000 requests without it.

## What a request costs

My wrong guess was that [the pool](worker-pool.md) could count a request as it does a ring's, at 5 us. It takes 10 to 30, so eight guests could saturate the core and still seem
too quiet to be moved. Now it counts 15 us. Thousands of overwrites a second for eight guests, at 200 us with nine sessions, round by round.
The machine was overloaded several times over, so only the collapse means anything.

| | atsfs | thick, in the same rounds |
|---|---|---|
| counted at 5 us | 146, 25, 57 | 139, 94, 146 |
| at 15 us | 160, 185, 143, 251 | 53, 58, 63, 84 |

## Mounting

The daemon mounts, since the next one must do it again after a stop. The path is a user's, so only a child touches it, by descriptors that no
symbolic link can redirect, and the daemon waits 10 s for that. The empty file beneath is removed with the mount, or it would pass for an empty disk.

The mount has the volume's type, by which libvirt judges whether storage is shared. Its source, `export:IMAGE`, tells it from a volume.

`--owner` shows the file as that user's, with the mode 0600, and refuses `chown` and `chmod`. FUSE's own way to admit one user would shut root out, and with it libvirt.
`--wait` is 0 unless given, because `qemu-img` takes the same locks as a guest.

## Under libvirt, and under faults

The hook gives atsfs's commands the image behind a disk's source, since they do not know the file. The tests' libvirt is 9.0, with no AppArmor. So an overlay was also
taken once by hand through a start, a migration, an eviction, a restart of the daemon, a managed save and autostart, on the guide's two Debian 13 hosts, with AppArmor enforcing.
As `/run/vm-disks/f.disk` it did not start: `virt-aa-helper` may read only certain endings there, and so allowed QEMU no backing file. As `f.qcow2` it did.
It migrated only once that directory was in `shared_filesystems`.

[The histories](../tests/history/README.md) record a file export as any open file, so no check had to be loosened for it. They found no wrong byte. On a full volume
a guest with a deep queue showed what the documents had left out: an fsync waits for the kernel's inode lock, and so for a write that waits for space, here and on the mount.
The check of P9 does not excuse that, so `--fill` is red together with `--migrating-guests` and `--file-exports`.

## What remains

- A thread's table has room for some 7,400 requests, and some 400 MiB. A hundred guests with deep queues that all wait under `--hold` can fill it, and then its other exports wait too.
- Linux 6.1 has no parallel direct writes, so threads that call `pwrite` take turns there, as on the mount.
- A notice that waits for a page when its daemon dies keeps that connection open, even after the keeper has given up. `umount -f` ends it.
