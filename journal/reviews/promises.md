# What atsfs promises

This is the list that [the last check](promise-check-final.md) judged by. A model that wrote none of the code drew it from the brief and the manual, and it replaces the lists of earlier checks.
Numbers are never reused. P11 has the number that [the reference](../../docs/reference.md#the-promises) gives it. [Brackets] hold conditions that the manual makes.
The [known issues](../../docs/known-issues.md) are bugs against these lines, and not exceptions to them.

Every line must outlive these faults: any process stops, pauses or restarts; clocks jump; commands are delayed or reordered, or lose their replies; the array loses its cache; a write tears, with garbage in its 4 KiB.

Section A has never changed. Since c9a541fd, C2 and G2 have each gained an exception, and B5 and C1 one for libvirt and QEMU. In B7, QEMU can now get `EINTR` while it waits for space, and repeats. D4, D7 and D8 now ask for a ticket, and H4 waits longer. Sections M to S are new.

## A. The brief and the customer (no conditions)

- **A1** "A write acknowledged by fsync survives any crash, pause or cut-off."
- **A2** "No block is ever referenced by two files."
- **A3** "Once a peer has taken over a host's regions, no later write from that host reaches the disk. The host gets errors instead."
- **A4** "An image is writable on one live host at a time, except during an explicit migration handoff."
- **A5** "After the handoff, the target reads every write the source flushed."
- **A6** "When space is contested, the system refuses with ENOSPC or not-ready rather than risking overlap."
- **A7** "A dead host's space is reclaimed within the stale window plus one minute."
- **A8** Must not happen: "I/O can stall for up to 90 seconds, as it does when every multipath path drops. Peers then declare the host dead and reclaim its regions, and its queued writes land afterward on space that now belongs to someone else."
- **A9** Must not happen: "40 hosts may grow images in the same second. Claims on regions then fail and retry in storms, and throughput collapses or two claims race."
- **A10** Must not happen: "A reclaimed host's journal gets replayed over blocks a survivor has since rewritten."
- **A11** Hosts "coordinate through the disk itself: claim free space, notice dead peers, and take over their space and files without ever letting two hosts own the same block", with no cluster network; "48 hosts share one 200 TiB volume holding 6,000 VM images of 20 GiB to 4 TiB, run about 300 live migrations an hour".
- **A12** "Every contested decision is one compare-and-write on a small on-disk record"; each host "keeps its own redo journal and a heartbeat on disk", allocates "only from regions it owns", and "a host that loses its claims fences itself".
- **A13** The simulated device offers "atomic 512-byte compare-and-write" and lets tests "inject long queued I/O stalls and torn writes".
- **A14** "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer."
- **A15** "A node that comes back with an old or empty disk catches up before it votes or answers."
- **A16** "Never lose data that was confirmed as saved".

## B. Durability and contents

- **B1** Every change is durable once it is answered, and so are the size and the discards before an fsync. A write, zeroing or truncate that is cut off spoils no byte outside it. [The sectors of a write that failed are undefined.]
- **B2** A create, rename, unlink or change of attributes is durable when it returns. [`EIO` if the outcome cannot be known.]
- **B3** A loss of the array's cache takes no answered write with it. If the array fails a flush, the host fences itself.
- **B4** Unwritten and discarded ranges read as zeros. No read returns another file's bytes, on any host, fenced or not.
- **B5** A read of a file that another host has deleted fails with `ESTALE`. One that is deleted on the host that has it open lives until it is closed. [libvirt's probe of a pool finds its end instead.]
- **B6** Reads and writes of any size and alignment work, with or without `O_DIRECT`, in parallel; so do fallocate (reserve, zero, punch), `copy_file_range`, private `mmap`, `sendfile`, `splice`, `O_TMPFILE` and xattrs.
- **B7** An append (`O_APPEND`, `RWF_APPEND`) lands at the true end, or fails. A write that gets EINTR did nothing, and then works. QEMU gets no `EBUSY` in its place.
- **B8** Rename is atomic, also with `RENAME_NOREPLACE`. Hosts that race on a name or an xattr get the answers that they would on one host. [a racing rename may give ESTALE]
- **B9** Any other use may get a clear error, and never a wrong answer. [A lock on a directory excludes only on its own host.]
- **B10** After `close()` returns, every host that then opens the file sees its data, size and name, and can write it unless a successor is named.
- **B11** While a writer keeps a file open, a read elsewhere sees all that was fsynced 2 s before, whatever has stalled or died; through a descriptor open for writing, all that was fsynced before. Neither waits for the writer. [An asynchronous read at the old end may lag.]
- **B12** `stat` shows every size that was fsynced.
- **B13** A mapping, `sendfile` and `splice` lag `read` by at most half a second, and never show anything older than the descriptor's open or last lock. [Longer while the daemon is stopped.]

## C. Takeover, stalls and deadlines

- **C1** After a takeover every handle that was open on that host fails with `EIO` until it is resumed, and no failed request is sent again. [`--hold` waits instead, and so does a guest's read of a qcow2 header.]
- **C2** A host that was taken over or evicted answers nothing from memory: no hole, size, lock, empty discard or fsync. That rests on no clock. [An answered write may vouch for one fsync within 50 ms.]
- **C3** A fenced daemon rejoins by itself as soon as it reaches the array, and new opens work; until then a call waits up to 10 s and fails with EIO.
- **C4** A silent host is taken over after the grace only if somebody needs it, as the table lists, and after the stale window in any case. No choice of deadlines can corrupt data.
- **C5** A dead host's space and images are reclaimed within the stale window plus a minute, and what somebody needs within the grace plus a minute. [a punctual survivor, an array that answers, readable records; each dead recoverer adds a grace; huge deletes take longer]
- **C6** A stall that nobody took over costs only time: no request of that host's guests fails.
- **C7** When all hosts stall together nobody is taken over and no request fails. [they resume within a grace of each other]
- **C8** Resets of the LUN get nobody taken over, however many there are; hosts go on, and a reset leads to no other. [A session with an unanswered command logs in again.]
- **C9** A stalled or dead host never delays another host's I/O to its own images, nor its growth while unowned regions have space. [a reset delays all briefly]
- **C10** A takeover is finished although its recoverer dies, stalls or is stuck, two hosts die recovering each other, or every slot is held by a dead host.
- **C11** No two live hosts share a name; a second mount under a live host's name is refused. After a reboot or a power cut, in any order, each host mounts after one grace.
- **C12** With `--fencing timed` all of this holds too. [no delay or pause beyond `--max-io-delay`, and no fast clock]

## D. One writer, migration and resume

- **D1** An image is writable on one host at a time, even in a migration. Another host's write, truncate, fallocate, unlink or rename over it fails with EBUSY after 2 s; its read, stat, chown, xattrs and rename work.
- **D2** The target reads every write that the source made, on the mount, a file export or a socket, and between the first two.
- **D3** A handle that was open on a releasing host is refused once another host has written. `cont` on the source of a cancelled migration works unless the target has written. A guest that may no longer write its disk cannot read it.
- **D4** A guest that is migrated or restored, or goes on after a migration, can write only with a good ticket, on any front end. A write by anybody else voids that. [A false `--unchecked`, or a ticket for other memory, is believed. So is a QEMU that the daemon cannot recognise.]
- **D5** A second QEMU on any host is refused its lock. A backing image can be read by many hosts and written by none meanwhile.
- **D6** After `atsfs handoff` no third host can write, truncate, delete or replace the image for a minute from its release, whatever becomes of the source. Only the source may take it back. `--cancel` ends the name.
- **D7** A guest with no locks lets go at the first change by a successor that shows its ticket, and never writes again. If it is stalled or dead, that change waits for it or its takeover.
- **D8** With no ticket such a target's writes fail. `handoff --here` admits only the next QEMU on that host, and lapses after ten minutes.
- **D9** `atsfs resume` gives a guest back all its disks or none, with every write that it was told of. It exits with 1 unless all were resumed. [It refuses what it cannot show to be safe.]
- **D10** It refuses a guest if another host has held a writer's lease (or a reader's, or an overlay, on a disk that it writes), another process has written, it held a lock, or a write may be lost.
- **D11** `--end-taken` kills only guests whose disk another host has taken. `atsfs can-migrate` and the libvirt hook refuse a source that does not hold each image.
- **D12** If a migration fails, the VM runs on where it was. libvirt's hook carries tickets, exports and unexports disks, and resumes or restarts the domains that ask for it.

## E. Exports and caps

- **E1** A file export is the image under another name: all that holds for the mount holds for it. It follows a rename, and cannot be opened once the image is deleted or replaced.
- **E2** It has the image's owner and mode, or is `--owner`'s alone. `--read-only` refuses writers. It goes at `unexport` or `umount`, and after a lost keeper its files fail and the next daemon mounts it anew.
- **E3** A socket export serves one QEMU at a time, and only the daemon's user or `--owner`. In the states refused and dead every request fails.
- **E4** While its guest sees no write cache, every write is durable before it is answered, even if the array's cache turns volatile; the guest's switch survives a migration.
- **E5** Under `--hold` requests wait with no limit, are carried out if the guest is resumed, and fail if it is refused.
- **E6** Exports refuse no request for want of room, and one export's waiting holds up no other.
- **E7** Caps of `atsfs limit` act within about 2 s on every host, follow the image, and cannot be changed by its owner.

## F. Locks

- **F1** `fcntl` and `flock` locks exclude across hosts with the same meaning as on one, on QEMU's bytes too; a wider exclusive lock and a QEMU elsewhere exclude each other. [ENOLCK at the limits]
- **F2** Data follows the lock: the next holder, on any host, reads and can overwrite at once what the last one wrote.
- **F3** A lock ends with its process, its daemon or its host's takeover, and not before. A fenced holder gets EIO from I/O and lock calls. Waiting hosts are served in turn.

## G. Space

- **G1** ENOSPC means that the volume (or the thin array, or the file table) is full. One host alone can reach 99% of the free space, idle peers' regions and the zeroed reserve included.
- **G2** Overwrite, discard and delete work on a full volume, and freed space comes back. [What a snapshot or a template shares needs space. So after a snapshot only writes get the last 2%.]
- **G3** While space is on its way a write waits, up to the grace plus a minute. Then it gets `EAGAIN`, or a guest's gets `ENOSPC`.
- **G4** A write that waits for space holds up no other request, an fsync or discard of that disk included, except a release of its lease and changes behind that.
- **G5** Blocks of the pool and of the reserve read as zeros, through any crash of whoever was zeroing them.
- **G6** After `atsfs grow` all hosts have the new space within seconds, and VMs run on.

## H. Restart, upgrade and unmount

- **H1** A crash, restart or upgrade of the daemon only delays calls, on all three front ends, even in a migration. Each call takes effect once. [No takeover comes meanwhile, the keeper lives, and the next daemon can read what this one saved.]
- **H2** Open files, locks and leases carry over, and no other host can take them in between. [Not with timed fencing and all slots taken.]
- **H3** An export comes back dead if its host was taken over, its restart record is missing or damaged, the LUN was rolled back, or anyone else wrote.
- **H4** With no daemon for the stale window, and at least 20 s, every call fails and none hangs. A socket's guest reconnects and goes on.
- **H5** `umount` and SIGTERM give back leases, space and slot, so peers have nothing to recover. `umount` is busy while a file is open or an export has a guest.
- **H6** Versions mix while they know the volume's features, and others refuse to mount. `upgrade` refuses while a host is too old; a restart refuses if saved state cannot be read.

## I. Arrays and paths

- **I1** A failed, silent, slow or flapping path costs only time while another works; slow ones are avoided, and a mended one is used again by itself. [timed fencing waits for that path]
- **I2** ALUA changes cost only the transition and a second, with failover and failback. [not explicit-only ALUA]
- **I3** With every path down or silent, or a slow link or a full array, requests wait without limit and a healthy host is not fenced. [A peer may take it over. The link must carry 1.7 Mbit/s for each busy host.]
- **I4** No path, session or worker, old or new, lets a fenced host's writes in: on iSCSI and kernel devices, on arrays that admit by name or share registrations, and while `atsfs status` runs there.
- **I5** A host has at most `--sessions` sessions and changes no key at rest. An extra session that is refused costs only speed.
- **I6** A path to another LUN, `reservation_key`, a partition, a held device and 4 KiB sectors are refused. With the reservation lost, every host stops and none mounts.
- **I7** A host notices a LUN that was rolled back or cloned, and sends none of its unflushed writes.
- **I8** `qualify` exits with 0 only for a fit LUN, only reads one with keys, a volume or (without `--force`) data, and puts back what it wrote. Its report has no CHAP name or secret.
- **I9** `format` refuses a LUN that holds data, and even with `--force` one on which a host beats. Stalled hosts are fenced.

## J. Check, repair and tools

- **J1** A crash, a power cut or a fenced host never needs a repair.
- **J2** `check` writes nothing, may run while all hosts work, raises no false alarm, and exits with 0 only if the volume is consistent.
- **J3** Damage fails only the files that it concerns, with EIO; zeros count as damage. Losing one copy of a page, or a sector that cannot be written, loses nothing.
- **J4** `check --repair` refuses while a host beats, keeps mounts out, keeps fsynced data, and can be run again after an interruption. A file that may have lost data never keeps its name.
- **J5** `atsfs cp` names its copy only when it is whole and durable; it is what the source held at one moment, or the command fails. An image that a guest is writing is refused.
- **J6** `status`, `hosts`, `ls`, `events` and `check` disturb no host. `status` exits with 0, 1 or 2 as things stand. `evict` is safe on a live host.

## K. Security

- **K1** No guest, QEMU or unprivileged user reads bytes that are not theirs, or changes a file without the right to. Owners and modes are enforced. [root, and whoever reaches the LUN, are trusted]
- **K2** None of them, nor a blocked log, stops or crashes the daemon, gets its host fenced, or takes an unbounded share of its time or memory.
- **K3** No load on the mount takes the daemon beyond 256 MiB, 32 MiB a worker and `--waiting-memory`. Swapped-out guest memory holds up only its own thread, never the heartbeat or a path.
- **K4** No bytes on the LUN and no reply of the array make atsfs run code or touch memory that it should not.
- **K5** The restart record is readable only by its owner, and a CHAP secret in a URL is refused.

## M. Mending

The checker reports these under J3 and C6.

- **M1** The hosts mend any one damaged or unreadable 4 KiB of metadata while guests run. A request that needs it waits. [There is no other damage, and no timed fencing. Extended attributes take an operator, and so does an inode that no running daemon has seen.]
- **M2** Mending loses no data of a file. What needs an operator is done by `check --repair` on a mountpoint, while all hosts stay mounted. [An idle image can lose its tickets.]

## N. Backups

- **N1** After `send | receive`, full or incremental, the copy equals the snapshot, in a plain file or on a volume. Reading a snapshot waits for no guest, and goes on through migrations, takeovers and restarts.
- **N2** `receive` refuses a stream that is cut short, corrupt or for another base, and an image in use, and then changes nothing. If it is killed, the snapshots that it made earlier are whole.
- **N3** `diff` lists every range that differs between two snapshots.

## P. Snapshots and clones

The checker reports all of these under P11, or A1.

- **P11** A snapshot holds every write that was answered before it was asked for, and none that began after it returned. It never changes. A group has one instant.
- **P11a** A command that fails leaves no snapshot. [Unless its message says so, or its machine dies.] Every read of a deleted snapshot fails.
- **P11b** A rollback gives the image that snapshot's content and size, and keeps all snapshots. One that is cut off leaves the old state or the new.
- **P11c** A clone begins with just what its snapshot holds, and has its name only once it is whole. Nothing that is done to a template changes its clones.
- **P11d** A flattening changes no byte of a clone or its snapshots, and goes on through migrations, restarts and takeovers.

## Q. Quotas and protection

- **Q1** A directory exceeds its quota by at most two credits for each host that writes there. [Other hosts apply a new quota within five seconds. `mv` into it is not refused.]
- **Q2** Only a write that needs a new block at the quota gets `ENOSPC`. Deletes, and overwrites of what no snapshot shares, still work.
- **Q3** Nobody can write, truncate, replace, rename or delete a protected image.

## R. Shared resets and suspensions

- **R1** Where preemption was not shown to drain, a host counts as drained only after a reset that began once its keys had gone.
- **R2** Hosts that die together cost one reset, and so do hosts that lose a port together. [One that comes later can cost another. So can each host with a given initiator name or kernel paths.]
- **R3** Only a recoverer suspends a host, and only one that has been among eight and silent for half a grace. If nobody has needed it, it comes back with no error.
- **R4** 120 hosts with two paths fit 256 keys.

## S. Upgrades

- **S1** A volume of c9a541fd opens whole, even if it is full and its hosts crashed, and `atsfs upgrade` gives it every feature.
- **S2** Its hosts can be upgraded one at a time under migrating guests. Its documented commands work, or the changelog gives the step.
