# What atsfs promises
This list is of 3b9bbe59. Section A never changes, and no number is reused, because the checker cites them.

Each line is stated without the exceptions of docs/known-issues.md: those are bugs against it. [Brackets] hold a condition that the other documents make. Sources are document › heading: "brief" is brief.md; README, SECURITY and CHANGELOG are the .md files at the project's root; any other name is docs/NAME.md. P1 to P12 are the reference's own numbers, so this list has no section P. A number of docs/known-issues.md is always written "known issue D8", since those overlap with the numbers here.

Faults that every line must outlive (reference › What is assumed): any process stops, pauses or restarts; clocks jump or drift; commands are delayed, reordered or lose their reply; the array loses its cache; a write tears, with garbage in its 4 KiB. Outside section A, every line assumes an array whose compare-and-write is atomic and never torn, that honours FUA and flushes, that keeps and checks reservations, and that tells of a dropped cache. The *grace* is 15 s and the *stale window* 120 s by default; a *heartbeat* is 1 s, or an eighth of the grace if that is less.
## A. The brief and the customer (no conditions)
- **A1** "A write acknowledged by fsync survives any crash, pause or cut-off." (brief › Promises)
- **A2** "No block is ever referenced by two files." (brief › Promises)
- **A3** "Once a peer has taken over a host's regions, no later write from that host reaches the disk. The host gets errors instead." (brief › Promises)
- **A4** "An image is writable on one live host at a time, except during an explicit migration handoff." (brief › Promises)
- **A5** "After the handoff, the target reads every write the source flushed." (brief › Promises)
- **A6** "When space is contested, the system refuses with ENOSPC or not-ready rather than risking overlap." (brief › Promises)
- **A7** "A dead host's space is reclaimed within the stale window plus one minute." (brief › Promises)
- **A8** Must not happen: "I/O can stall for up to 90 seconds, as it does when every multipath path drops. Peers then declare the host dead and reclaim its regions, and its queued writes land afterward on space that now belongs to someone else." (brief › Failures)
- **A9** Must not happen: "40 hosts may grow images in the same second. Claims on regions then fail and retry in storms, and throughput collapses or two claims race." (brief › Failures)
- **A10** Must not happen: "A reclaimed host's journal gets replayed over blocks a survivor has since rewritten." (brief › Failures)
- **A11** Hosts "coordinate through the disk itself: claim free space, notice dead peers, and take over their space and files without ever letting two hosts own the same block", with no cluster network; "48 hosts share one 200 TiB volume holding 6,000 VM images of 20 GiB to 4 TiB, run about 300 live migrations an hour". (brief)
- **A12** "Every contested decision is one compare-and-write on a small on-disk record"; each host "keeps its own redo journal and a heartbeat on disk", allocates "only from regions it owns", and "a host that loses its claims fences itself". (brief)
- **A13** The simulated device offers "atomic 512-byte compare-and-write" and lets tests "inject long queued I/O stalls and torn writes". (brief)
- **A14** "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer." (customer)
- **A15** "A node that comes back with an old or empty disk catches up before it votes or answers." (customer; here a node's own disk is its run directory)
- **A16** "Never lose data that was confirmed as saved". (customer)
## B. Durability and contents
- **B1** Every change is durable once it is answered, with its size and with no fsync; so fsync, fdatasync, `close()`, `O_SYNC`, `O_DSYNC`, `sync` and `syncfs` all vouch for the writes, size and discards before them. (reference › P1; filesystem › What works, Differences) [the sectors of a write that failed are undefined]
- **B2** A create, rename, unlink or change of attributes is durable when it returns. (reference › P1; filesystem › After a failure) [EIO, made or not, if the daemon dies in its commit and the file's receipts run out]
- **B3** A loss of the array's cache takes no answered change with it, and what was not answered is sent again. If the array fails a flush, the host fences itself. (reference › P1; storage › Paths)
- **B4** Unwritten and discarded ranges read as zeros. No read returns another file's bytes, on any host, fenced or not. (reference › P6)
- **B5** A read of a file that another host has deleted fails with ESTALE. One deleted on the host that has it open lives until closed. (reference › P6; filesystem › Differences)
- **B6** Reads and writes of any size and alignment work, with or without `O_DIRECT`, in parallel; so do fallocate (reserve, zero, punch), `copy_file_range` (which keeps holes), private `mmap`, `sendfile`, `splice`, `O_TMPFILE`, xattrs, directories of any depth and names of 255 bytes. (filesystem › What works) [2 GiB a copy call; an xattr of about 450 bytes, 2 KiB in all; `O_TMPFILE` from Linux 6.1]
- **B7** An append (`O_APPEND`, `RWF_APPEND`) lands at the true end, or fails. A write or `ftruncate` that gets EINTR after a peer's resize did nothing, and works when repeated; a guest gets neither that EBUSY nor, for whole sectors, EINTR. (filesystem › What works, Differences; CHANGELOG › Fixed) [a write of over 1 MiB may be made in part; QEMU is known by its executable and has sought the true end]
- **B8** Rename is atomic, also with `RENAME_NOREPLACE`. Hosts that race on a name or an xattr get the answers that they would on one host. (filesystem › What works, Differences, After a failure) [a racing rename may give ESTALE; once receipts run out, EIO or a change that a peer sees twice]
- **B9** Any other use "may get a clear error, and should never get a wrong answer"; what is unsupported fails with the errors listed. (reference › Scope; filesystem › What does not)
- **B10** After `close()` returns, every host that then opens the file sees its data, size and name, and can write it unless a successor is named. (reference › P10; filesystem › One writer)
- **B11** While a writer keeps a file open, a read elsewhere sees all that was fsynced 2 s before, whatever has stalled or died; through a descriptor open for writing, all that was fsynced before. Neither waits for the writer. (reference › P10)
- **B12** `stat` shows every size that was fsynced, on any host, whether or not the file is open there. (reference › P10)
- **B13** An asynchronous read, `copy_file_range` and `sendfile` see a peer's growth at most half a second later than `read`, and at once after `fstat` or a lock. Where `read` would fail, a mapping gets SIGBUS. (filesystem › Differences)
- **B14** A write, zeroing or truncate that is cut off spoils no byte outside it, whatever its alignment. A qcow2 guest loses no flushed data to a torn write of a table. (reference › P1; CHANGELOG › Fixed)
- **B15** ENOSPC leaves a file's size as it was: an append or truncate that gets it has no effect. (filesystem › Space; CHANGELOG › Fixed) [if a full thin array may have taken the size, the error is EIO, but a guest's write gets ENOSPC]
- **B16** Times are kept to the nanosecond, and a time that was set stays until the next write. An overwrite moves them within a second on every host, and so does its writer's death or restart; a read does not. (filesystem › What works, Differences; CHANGELOG › 0.3.0)
- **B17** `st_blocks`, `SEEK_DATA` and `SEEK_HOLE` are right to whole blocks of 1 MiB, and a punch gives back whole blocks, also one that is punched in pieces. `df` lags other hosts by a heartbeat or two. (filesystem › Space) [pieces: the file stays open on one daemon, with at most 1,024 blocks half done]
- **B18** A volume may have 1 PiB, 256 hosts and 65,536 files; a file 64 TiB; a host 16 paths or sessions and 959 file exports. (reference › Scope)
## C. Takeover, stalls and deadlines
- **C1** After a takeover every handle that was open on that host fails with EIO until it is resumed, and no failed request is sent again. (reference › P3) [`--hold` waits instead, and so does a QEMU that reads a qcow2 header; a guest may still test and unlock its locks]
- **C2** A host that was taken over or evicted answers nothing from memory: no hole, size, lock, empty discard or truncate, or fsync. That rests on no clock. (reference › P3) [by decision, though no document says so: an answered write may vouch for an fsync that follows it within 50 ms]
- **C3** A fenced daemon rejoins by itself as soon as it reaches the array, and new opens work; until then a call waits up to 10 s and fails with EIO. (reference › P3; filesystem › After a failure; guide › A fenced host)
- **C4** A silent host is taken over after the grace only if somebody needs it, as the table lists, and after the stale window in any case; a need that comes after the grace starts the takeover at once, and waits up to 5 s for it. No choice of deadlines can corrupt data. (reference › The two deadlines; runbook › Choosing the deadlines) [the last, where the array does the fencing]
- **C5** A dead host's space and images are reclaimed within the stale window plus a minute, and what somebody needs within the grace plus a minute. (reference › P5) [a punctual survivor; an array that answers; half a grace clear of resets; readable and writable records; survivors' stalls stop the time and can add a grace; each dead recoverer adds a grace, or a stale window if a command was overdue; timed fencing adds half a grace and its delay; huge deletes take longer]
- **C6** A stall that nobody took over costs only time: a host that nobody needs may be silent for the whole stale window, and no request of its guests fails. (reference › P8)
- **C7** When all hosts stall together nobody is taken over and no request fails. (reference › P8; guide › An array outage) [they resume within a grace of each other]
- **C8** Resets of the LUN get nobody taken over, however many there are. A session logs in again only if the reset left a command unanswered or it is the kernel's, and a reset leads to no other. (reference › P8; storage › Paths; CHANGELOG › 0.3.0) [the last, "as a rule"]
- **C9** A stalled or dead host never delays another host's I/O to its own images, nor its growth while unowned regions have space. (reference › P9) [a reset delays all briefly; until its takeover it holds up its own images, a name or directory that it was changing, and an image that it had borrowed to free blocks]
- **C10** A takeover is finished although its recoverer dies, stalls or is stuck, two hosts die recovering each other, or every slot is held by a dead host. (takeover › What if, A recoverer that is stuck)
- **C11** No two live hosts share a name: a second mount under a live host's name is refused, however its URL is spelt. After a reboot or a power cut, in any order, each host mounts after one grace. (operations › Mount; guide › A power cut)
- **C12** With `--fencing timed` all of this holds too, and a lost path or a busy array counts as no delay. (reference › What is assumed) [no delay or pause beyond `--max-io-delay`, and no recoverer's clock runs fast or jumps]
- **C13** Takeovers that come together share one reset of the LUN, and so do hosts under which one port fails. With a verdict a takeover needs none. (takeover › Many hosts at once; storage › When a takeover resets the LUN, Paths) [a later need, or a recoverer that dies after its preemption, can cost another]
- **C14** `atsfs upgrade --grace` or `--stale-window` changes the deadlines at any time and switches no feature on. Running hosts hear within four heartbeats, and the grace is never longer than the window. (runbook › Choosing the deadlines) [a grace from or to under 8 s, or any under timed fencing, needs all unmounted]
## D. One writer, migration and resume
- **D1** An image is writable on one host at a time, even in a migration. Another host's write, truncate, fallocate, unlink, rename over it or setting of its modification time fails with EBUSY after 2 s; its read, stat, chown, chmod, xattrs and rename work. (reference › P4; filesystem › One writer)
- **D2** The target reads every write that the source made, on the mount, a file export or a socket, and between the first two. No left-over QEMU keeps a rightful migration from starting. (reference › P4; guests › A file of its own; CHANGELOG › Fixed) [the target has its ticket, as L2 and L3 say]
- **D3** A handle that was open on a releasing host is refused writes once another host has written, and a guest that may no longer write its disk cannot read it either. After a failed migration `cont` works on one side, and the other is refused once the first has written. (reference › P4; guests › Through the mount)
- **D4** A guest that brings its memory, by a migration or a restore, or that goes on after one, can write only with a good ticket, on any front end; a write by anybody else voids that. Opening the image again gets a guest nowhere. (reference › P4, Tickets; guests › Tickets, After a takeover) [a false word is believed: `--unchecked`, a ticket for the wrong memory, `--from` a host with two QEMUs for the image; a QEMU that the daemon cannot see or does not know by its executable counts as one that boots]
- **D5** A second QEMU on any host is refused its lock, and none gets its lock with an old size. A backing image or ISO can be read by many hosts, and written, deleted or replaced by nobody meanwhile, even if its guest has no locks. (guests › Through the mount; filesystem › One writer, Locks; CHANGELOG › 0.3.0)
- **D6** After `atsfs handoff` no third host can write, truncate, delete, replace or lock the image against writers for a minute from its release, whatever becomes of the source and through restarts of the named host. Only the source may take it back, and `--cancel` ends the name. (reference › P4; CHANGELOG › Fixed) [sooner if the successor takes it or is not mounted, or the name is replaced; if the source is taken over, a minute from the handoff or half a minute from the takeover, whichever ends later]
- **D7** With `handoff --here --from` and no locks, the target's reads see all that the source flushed; its first write makes the source let go, which never writes again. If the source is stalled or dead, that write waits for it or its takeover. (reference › P4; guests › Without locks) [QEMU's executable is `qemu-system-*`, `qemu-kvm` or `kvm`; the daemon is root in the host's PID namespace; only a guest lets go]
- **D8** A target with no locks that shows no good ticket gets I/O errors. What `handoff --here` gives goes only to the next QEMU that opens the image on that host, and lapses after ten minutes or at `--cancel`. (guests › Tickets, Without locks; reference › P4) [`--cancel` does not refuse a target that is waiting already]
- **D9** `atsfs resume` gives a guest back all its disks or none, backing images included, with every write that it was told of. It exits with 1 unless all guests were resumed, and `--list` changes nothing. (guests › After a takeover) [a resume on each volume; the refusals of D10]
- **D10** It refuses a guest if another host has held a writer's lease (or used a disk that it writes as a backing file), another process has written, it closed or lost a disk, it held a lock other than QEMU's, the LUN may have gone back in time, or the run directory was lost. (guests › After a takeover)
- **D11** `--end-taken` kills only guests whose disk another host has taken. `atsfs can-migrate` says whether a guest needs a resume first, and libvirt's hook refuses a stale domain before any memory is copied. (guests › After a takeover, libvirt)
- **D12** If a migration fails, the VM runs on where it was. The hook carries tickets, exports and unexports disks wherever the domain goes, and resumes domains that ask for it. (guide › Migrate; guests › libvirt)
- **D13** A QEMU with no locks holds its image from its open, and a second that boots on another host gets I/O errors for good once the first has written. While the first migrates, a tool or new guest on its own host gets EBUSY. (guests › Without locks; CHANGELOG › Before you upgrade) [otherwise two on one host share the disk]
- **D14** Deleting or replacing a running guest's disk or template, by `rm`, `mv` or `cp --force`, gives EBUSY, on its own host too. (CHANGELOG › Before you upgrade) [not for a fenced guest's]
- **D15** With `werror=stop,rerror=stop` a guest on a file notices nothing of a takeover and its resume. A guest whose host is fenced in its switchover does not lose its disk, on qcow2 or on a socket. (guests › After a takeover; CHANGELOG › Fixed)
## E. Exports and caps
- **E1** A file export behaves like the image on the mount. It follows a rename, and no guest starts on it once the image is deleted or replaced. (guests › A file of its own; CHANGELOG › 0.3.0) [it cannot be mapped; the daemon is root]
- **E2** It has the image's owner and mode, or is `--owner`'s alone; `--read-only` refuses writers, and `--wait` makes QEMU's locks wait. It goes at `unexport`, and after a lost keeper its files fail and do not hang. (guests › A file of its own; operations › Restart; CHANGELOG › 0.3.0) [it lacks the protection of the image's directories]
- **E3** A socket export serves one QEMU at a time, and only the daemon's user or `--owner`, until `unexport` or a reboot. `atsfs exports` shows its state, and in the states refused and dead every request fails. (guests › The fast path) [raw images; the stated limits on memory, rings and the socket's path]
- **E4** On a socket every write is durable before it is answered. The guest is shown a write cache only if the array has one to lose. (guests › The fast path)
- **E5** Under `--hold` requests wait with no limit, are carried out if the guest is resumed, and fail if it is refused. (guests › After a takeover, The fast path)
- **E6** Exports refuse no request for want of room, and one export's waiting holds up no other. On a socket an fsync holds up no write. (filesystem › Deep queues; guests › the first table, A file of its own)
- **E7** Caps of `atsfs limit` act within about 2 s on every host, cover all who use the image there, follow it, outlast `atsfs cp --force`, and cannot be changed or shed by its owner. Lifting one cap leaves the other. (guests › Limiting a guest)
- **E8** A socket takes the lease when its guest first runs, and gives it up at a switchover or when QEMU ends. A paused guest keeps it; its target waits for `--wait` (10 s), or for a silent host's takeover, and is then refused. (guests › The fast path)
- **E9** Guests share a host fairly by default. (guests › Limiting a guest; reference › P12) [a busy guest can still slow its neighbours]
## F. Locks
- **F1** `fcntl` and `flock` locks exclude across hosts with the same meaning as on one, on QEMU's bytes too; a wider exclusive lock and a QEMU elsewhere exclude each other. (filesystem › Locks) [ENOLCK at the limits, and for an exclusive lock of just one of QEMU's eight bytes that take no lease; `F_GETLK` of just one of QEMU's bytes stays on its host; deadlocks are not detected]
- **F2** Data follows the lock: the next holder, on any host, reads and can overwrite at once what the last one wrote. (filesystem › Locks)
- **F3** A lock ends with its process, its daemon or its host's takeover, and not before. A fenced holder gets EIO from I/O and lock calls. Waiting hosts look again within 50 ms, and are served in turn. (filesystem › Locks) [500 looks a second for each host]
- **F4** An unlock that the array refuses fails with EIO. The lock is gone on this host, and for the others as soon as the array allows. (filesystem › Locks)
## G. Space
- **G1** ENOSPC means that the volume (or the thin array, the file table or a quota) is full. One host alone can reach 99% of the free space, idle peers' regions and the zeroed reserve included. (reference › P7; storage › Zeroing ahead; tenants › Quotas) [a guest also gets it at the end of G3's wait; a damaged region's blocks are not free; M9 keeps the last 2% for writes]
- **G2** Overwrite, discard and delete work on a full volume. Freed space comes back. (reference › P7; filesystem › Space) [an overwrite or discard of what a snapshot shares needs space]
- **G3** While space is on its way a write waits, up to the grace plus a minute of working heartbeats, and then gets EAGAIN, or a guest's ENOSPC, at which QEMU pauses. On a socket it waits on, and a guest's never ends in an I/O error. (reference › P7; guests › the first table; CHANGELOG › Fixed) [it waits for the array's zeroing without limit]
- **G4** A write that waits for space holds up no other request, an fsync or discard of that disk included, except a release of its lease and changes behind that. (reference › P9; CHANGELOG › Fixed) ["inside atsfs"]
- **G5** Blocks of the pool and of the reserve read as zeros, through any crash of whoever was zeroing them. (storage › Zeroing ahead; takeover › What if)
- **G6** After `atsfs grow` all hosts have the new space within seconds, or at once if they run out, and VMs run on. It fails if it leaves part of the LUN unused. (operations › Grow; guide › Grow a volume; CHANGELOG › New) [up to `--max-size`: 1 PiB, or 16 times a first size of under 1 TiB]
- **G7** A large volume that fills gives space or ENOSPC within seconds, even to 120 hosts at once. An fallocate that is larger than the free space gets ENOSPC at once. (CHANGELOG › New; reference › P7) [the second, unless frees are under way]
- **G8** On a full thin array, writes to new places get ENOSPC, and images can be opened, closed and migrated as usual. If it takes no write at all, `qemu-img convert -U` can still copy them away. (operations › A full thin array) [the first: the host has filled its journal, in its first ten minutes, and the array takes overwrites]
- **G9** No request that waits for space or for another host is refused until those take `--waiting-memory` or number 56,000. Then only whoever has most gets EAGAIN, and the log names them. (filesystem › Deep queues)
- **G10** One host keeps a reserve zeroed for all: a sixteenth of the volume, at most 512 GiB and half of what is free. (storage › Zeroing ahead) [off by default where zeros are stored or cross the network]
- **G11** `atsfs resize` grows an image from any host, and a running guest on a socket is told within a second. `virsh blockresize` grows a running guest's file. (guide › Grow a volume; guests › The fast path) [`atsfs resize`: the image is raw, and stopped or on a socket]
## H. Restart, upgrade and unmount
- **H1** A crash, restart or upgrade of the daemon only delays calls, on all three front ends, even in a migration. Each call takes effect once. (operations › Restart; filesystem › After a failure; guests › When the daemon restarts) [no takeover meanwhile; the keeper lives, and a daemon comes within H4's time; receipts, as in B2; no upgrade from c9a541fd or older]
- **H2** Open files, locks and leases carry over, and no other host can take them in between. So do exports, even if paths are added, removed or reordered. (operations › Restart, Mount) [not timed fencing with all slots taken]
- **H3** An export comes back dead if its host was taken over, anyone else has written or holds the image, the run directory was damaged, or the LUN may be a clone or rolled back. A guest that outlives its export is refused on that host until it resets the disk. (guests › When the daemon restarts)
- **H4** With no daemon for the stale window (at least 20 s, or `--restart-wait`), or none serving for six times that, the keeper logs it and exits; every call then fails with ENOTCONN, or ECONNABORTED if in flight, and none hangs. A socket's guest reconnects and goes on. (operations › Restart; reference › P8; filesystem › After a failure; guests › When the daemon restarts) [QEMU 7.2 reconnects badly]
- **H5** `umount` and SIGTERM give back leases, space and slot, so peers have nothing to recover. `umount` is busy while a file is open or an export has a guest, also between two daemons. (operations › Unmount) [with a silent array it gives up after 100 s or at a second signal]
- **H6** Versions mix while they know the volume's features, and others refuse to mount. `upgrade` refuses, and names the hosts, while one is too old; a restart refuses if saved state cannot be read, and such a version that is started all the same runs the earlier one in its place. (operations › Upgrade, Restart)
- **H7** A restart can replace this daemon by any later release under running guests, even one that saves more. `atsfs restart --check` tells whether a host must be emptied first. (operations › Upgrade; CHANGELOG › New)
- **H8** A fleet on the last release (c9a541fd) upgrades one host at a time, while guests migrate between old and new hosts. Until `atsfs upgrade` any host can go back, and `status` warns and shows what it would add; afterwards the older version refuses the volume. (CHANGELOG › Before you upgrade; guide › Upgrade; operations › Upgrade) [each host is emptied first; L8 holds meanwhile]
- **H9** `atsfs restart` and the unit's reload refuse, and leave the guests running, at settings that no daemon would accept, a new URL, name or secret that does not lead to the same LUN, a read that waits for a locked page, or a command that the kernel holds for a dead path. (operations › Restart) [`--force` skips the login]
- **H10** After a crash, systemd or the keeper starts the daemon again, and it recovers its last life at once. A restart goes on from the superblock's copy if sector 0 is damaged. (operations › Restart, Mount) [not a mount in the foreground]
- **H11** If the run directory is an older copy, has been removed or cannot be dated, every guest gets errors, and none an old answer. (operations › Mount)
- **H12** The unit keeps trying until the volume mounts, and says what it waits for; libvirt is held back for a minute at most. At the first mount of a boot, however late, the volume's domains that are marked for autostart are started. (operations › Mount; guide › A power cut, A volume does not mount)
## I. Arrays and paths
- **I1** A failed, silent, slow or flapping path costs only time while another works, about 5 s for a silent one; slow ones are avoided, and a mended one is used again by itself. (storage › Paths; guide › A path is down) [timed fencing, or one registration for all paths, waits for that path]
- **I2** ALUA changes cost only the transition and a second, with failover and failback. One that comes with no notice is found in 10 s. (storage › Paths) [not explicit-only ALUA]
- **I3** With every path down or silent, or a slow link or a full array, requests wait without limit and a healthy host is not fenced. (storage › Paths) [unless a peer takes it over; 1.7 Mbit/s a host]
- **I4** No path, session or worker, old or new, lets a fenced host's writes in: on iSCSI and kernel devices, on arrays that admit by name or share registrations, and while `atsfs status` runs there. (storage › How it works, Names and CHAP; takeover › What if)
- **I5** A host has `--sessions` sessions and changes no key at rest. An extra session that is refused costs only speed, and `status` warns of it. (storage › Sessions, SCST's deadlock) [if its share of keys allows; none extra under timed fencing]
- **I6** A path to another LUN, `reservation_key`, a partition, a logical volume, a map's member, a held device, a map that mixes iSCSI with other paths, 4 KiB sectors and an alignment offset are refused. With the reservation lost, every host stops and none mounts until `--restore-reservation`. (storage › What a LUN must do, Paths, Kernel block devices; runbook › A lost reservation)
- **I7** A host notices a LUN that was rolled back or cloned, as it starts, on a new session and at each heartbeat, and sends no answered write again. Its daemon fences itself and exits; the next mounts with a warning, and with all exports dead. (storage › Clones and snapshots of the LUN) [the operator is told to unmount first; a rollback that leaves no trace is missed]
- **I8** `qualify` exits with 0 only for a fit LUN (3 if in use or with one kernel path, otherwise 1), only reads one with keys, a volume or (without `--force`) data, keeps a second run out, and puts back what it wrote. Its report has no CHAP name or secret. (storage › Qualifying a LUN) [not put back if it is killed outright]
- **I9** `format` refuses a LUN that holds data, a volume whose start was wiped, and one that another format or `qualify` has begun; even with `--force` it refuses one on which a host beats. Stalled hosts, and any that mount meanwhile, are fenced. (guide › Format; operations › Format)
- **I10** Hosts share `max-keys` (182) equally: they give up sessions as others join, and take them back five minutes after those leave. 48 hosts with four paths fit 182 keys and 120 with two fit 256, and a spare path takes the place of one that fails. (storage › Sessions; CHANGELOG › New) [a mount with no room fails after 45 to 450 s]
- **I11** One working path is enough to mount, and the others join when they can. `atsfs add-path` adds a portal while mounted, and turns away a clone's. (storage › Paths) [it lasts until a restart; the refusal needs another path that works]
- **I12** Given a map of open-iscsi's paths, atsfs sends nothing through it, and logs in with the kernel's portals, name and CHAP secrets. A portal or kernel path that joins a map is used within a second or so, and an `offline` kernel path is set `running`. (storage › Maps of iSCSI paths, Kernel block devices)
- **I13** A volume has a verdict only where `qualify` has shown that preemption drains, and loses it on another LUN or with new firmware; `status` and the log say if it is missing. `qualify --record-in` adds one while hosts stay mounted. (storage › When a takeover resets the LUN)
- **I14** An array's copy of the LUN, even one taken under running guests, has all that was flushed. It mounts beside the original, even on the same host, and the original's hosts go on. (storage › Mounting a copy) [`--restore-reservation`; no saved memory is restored on it]
- **I15** CHAP works, and header and data digests are used wherever the target allows them. (storage › Names and CHAP) [mutual CHAP takes a map]
## J. Check, repair and tools
- **J1** A crash, a power cut or a fenced host never needs a repair. (repair › its opening)
- **J2** `check` writes nothing, may run while all hosts work, raises no false alarm, and exits with 0 only if the volume is consistent. `--json` gives each finding its listed kind. (repair › Check) [it reads no image data, and leaves out what changes meanwhile]
- **J3** Damage fails only the files that it concerns, with EIO, and `ls` marks them and exits with 1; zeros count as damage. Losing one copy of a page, or a sector that cannot be written, loses nothing. (repair › Check, Repair; reference › What is assumed) [a directory's fails every path through it; not `overlap` or `marked_free`; an unwritable sector in time stops a host's growth]
- **J4** `check --repair` on the LUN refuses while a host beats, keeps mounts out, keeps fsynced data, and can be run again after an interruption. A file that may have lost data never keeps its name, and no resume or old export lets a guest at it. (repair › Repair)
- **J5** `atsfs cp` names its copy only when it is whole and durable; it is what the source held at one moment, or the command fails, and holes and zeros take no space. An image that a guest is writing is refused, and so are names that ask for a conversion. (operations › Copy images; CHANGELOG › Before you upgrade)
- **J6** `status`, `hosts`, `ls`, `du`, `top --all`, `events` and `check` disturb no host, and work by URL with nothing mounted. `status` exits with 0, 1 or 2 as things stand. `evict` is safe on a live host. (operations › Look; guide › Look, A dead host)
- **J7** `atsfs cp --force` replaces no file that is open for writing on this host or that another host writes. The new file has the old one's owner, mode and limit. (operations › Copy images) [off the volume it sees no writer on another machine, and one that comes at the rename keeps its file as `atsfs-replaced-*`]
- **J8** A repair shows its plan and writes nothing without consent, and checks again at the end. For a block in two files it changes nothing until `--give-up` names the loser. (repair › Repair, Two files with one block)
- **J9** A repair gives each destroyed record the outcome in the table: what can be rebuilt is, and the data of a lost inode, or the blocks of a lost map page, are kept in `lost+found`, closed to all but root. (repair › Check, Repair) [one superblock, or a saved sector 0, is left]
- **J10** A repair refuses another volume's superblock, and a volume that was grown, upgraded or given another verdict since it began. A restored superblock that has lost a setting lets no host mount, and the repair brings back the later size, deadlines and features. (repair › Repair) [not with `--trust-superblock`]
- **J11** A file with a damaged map can be deleted at once, and one with a damaged inode is listed as `atsfs-damaged-file-NUMBER`. `atsfs inspect` decodes any record, also a damaged one. (repair › Repair, Looking at one record)
## K. Security
- **K1** No guest, QEMU or unprivileged user reads bytes that are not theirs, or changes a file without the right to. Owners and modes are enforced as they are on the LUN, whichever host changed them. (SECURITY › What counts; filesystem › What works) [root, and whoever reaches the LUN, are trusted; a daemon in its own PID namespace refuses what depends on supplementary groups]
- **K2** None of them, nor a blocked log, stops or crashes the daemon, gets its host fenced, or takes an unbounded share of its time or memory. (SECURITY › What counts; reference › P12)
- **K3** No load on the mount takes the daemon beyond 256 MiB, 32 MiB a worker and `--waiting-memory`. Swapped-out guest memory holds up only the guests of its thread, and never the heartbeat. (reference › P12; filesystem › Deep queues) [waiting requests may take an eighth more]
- **K4** No bytes on the LUN and no reply of the array make atsfs run code or touch memory that it should not. (SECURITY › What counts)
- **K5** The file `unflushed` holds no data and is readable only by its owner, and a CHAP secret in a URL is refused. (operations › Mount; storage › Names and CHAP)
- **K6** The mount is `nosuid`, `nodev` and `noexec`. A socket's path may have no symbolic link but root's, only root can read `.domains`, and metrics listen on 127.0.0.1 unless set otherwise. (filesystem › Differences; guests › The fast path, libvirt; operations › Monitor)
- **K7** Only root or the daemon's owner can take, roll back or delete a snapshot. On a volume, `send`, `receive`, `snapshot list`, `diff`, `quota`, `limit`, `protect` and `host` are for root. (snapshots › its opening; backups › Send and receive; tenants › its opening)
## L. Tickets
- **L1** A guest gets a new ticket each time that it takes its image. A QEMU with `-incoming` or `-loadstate` must show a good one for each image that it writes, and one that boots needs none. (guests › Tickets) [as D4]
- **L2** A rightful guest arrives with no command under libvirt, on a socket, or over a direct TCP or Unix connection with locks. (guests › Tickets, The fast path; reference › Tickets) [a daemon that is not root needs `--from`; a socket's guest with no driver arrives like one on a file, and needs `--unchecked` if it never used the disk; so, without libvirt, does a volume's first disk that is plugged into a guest that has migrated]
- **L3** Any other rightful guest arrives after `handoff --here` or `export` with `--from` (a tunnel, NAT or no locks), `--ticket` (a save file) or `--unchecked` (a copy or a mirror's target). (guests › Tickets)
- **L4** `--from` fails at once unless that host holds the image, and `--ticket` unless the ticket is good. (guests › Tickets)
- **L5** What `atsfs ticket` prints at a save restores that guest on any host, until anybody else writes the image, on its own host too. (guests › Tickets, Without locks) [it is asked for before that QEMU ends]
- **L6** A refused guest cannot take its lock, or gets I/O errors, and the log says why. Its source can then `cont`, or the target can after one of L3's commands with `--process PID`. (guests › Tickets) [the source may have reported success; QEMU 10 needs `-S`]
- **L7** If another file has got its image's name, a guest that opens it again, at a switchover, a save or a `cont`, is refused it. (guests › Tickets)
- **L8** Until `atsfs upgrade` switches tickets on, `status` warns, a migration without libvirt works with `--from`, and a restore with `--unchecked`; so does a later restore of a save from that time. (guests › Tickets; CHANGELOG › Before you upgrade) [no pause, resume or reboot during the copy; `--unchecked` for a disk that an old source with no locks never wrote; `can-migrate --from` before a move to an old host]
## M. Snapshots and rollback
- **M1** A snapshot holds every write that was answered before it was asked for, and none that began after it returned. If it holds a write, it holds every write that was answered before that one began, on all disks of its group. (reference › P11)
- **M2** A snapshot never changes, whatever writes, truncates, resizes, copies, discards or rollbacks its image gets. (reference › P11; snapshots › Other commands, Rolling back)
- **M3** Taking one copies nothing, and the guest runs on. Each command works on any host however the guest is attached, and takes up to a heartbeat longer from another. (snapshots › its opening, Taking one) [after `atsfs upgrade`; an image of up to 8 TiB; 64 snapshots, or 38 with the longest names; names of up to 63 letters, digits and `_-.:+`]
- **M4** Up to 32 images in one command, or with `-r` all files below a directory but `.domains`, get one instant, and all get the snapshot or none does. Stopped images can join any group. (snapshots › Taking one) [refused if two hosts are writing some]
- **M5** A command goes on through migrations, takeovers and restarts of any daemon, and one that fails leaves no snapshot. (snapshots › Taking one; reference › P11) [unless its message says that one may exist, or its machine dies; `delete -r` then removes it]
- **M6** A snapshot does not count as a change: a guest that was saved, or that waits for a resume, can still go on. (snapshots › Taking one)
- **M7** `rm` of an image with snapshots, or a rename over it, gets EPERM until `snapshot delete --all`. Its snapshots follow a rename, a copy has none, and `fallocate` leaves shared what is shared. (snapshots › Other commands)
- **M8** An image's first snapshot takes 2 MiB, and after each the first write to a MiB takes a new one. Deleting works on a full volume, and the space comes back in the background. (snapshots › Space) [it waits while another host has the image locked for reading]
- **M9** The last 2% of the volume are kept for writes: new snapshots are refused there, and so is `fallocate` once the volume has had a snapshot. (snapshots › Space; reference › P7)
- **M10** A rollback gives the image that snapshot's content and size, and copies nothing. All snapshots stay, the later ones too. (snapshots › Rolling back; guide › Restore)
- **M11** A rollback is refused while any host writes or has locked the image, or this one has it open for writing. Afterwards no guest that was saved earlier can be restored. (snapshots › Rolling back)
- **M12** A rollback that is cut off leaves the image whole, in its old state or the new one, and can be run again. (snapshots › Rolling back) [it may have zeros at its end]
## N. Backups: reading, diff, send and receive
- **N1** `IMAGE@NAME` is a read-only file on every host, with its image's present owner and mode. No listing shows it, a real file of that name wins, shared locks are granted and exclusive ones refused. (backups › Read a snapshot)
- **N2** Its reads wait for no guest, go on through migrations, takeovers and restarts, and do not count against the image's limit. (backups › Read a snapshot)
- **N3** Once the snapshot is deleted every read fails with ESTALE, even if another takes its name. (backups › Read a snapshot) [an open one can be deleted, so no overlay is built on it]
- **N4** `snapshot list` shows the oldest first, with the space that deleting that one alone would free. Its JSON has `name`, `size`, `time`, `frees` and `identity`. (backups › See what changed)
- **N5** A copy of one snapshot that is given another's size and the ranges of `atsfs diff` equals that other, in either order and across a rollback; a range marked `zero` reads as zeros. The list is exact to 4 KiB. (backups › See what changed) [a MiB that was a hole is listed whole]
- **N6** After `send | receive`, full or with `-i`, the image equals the snapshot in content and size, even a smaller one, and `-i` sends only what has changed. On a volume it has a snapshot of the same name and identity; elsewhere it is a plain sparse file with `user.atsfs.received`. (backups › Send and receive; README)
- **N7** `receive` refuses a stream that is cut, corrupt or for another base, an image that has changed since the base, and one that is in use; then it has changed nothing. A rollback to the base makes the image fit again. (backups › Send and receive) [room for the stream; off a volume a change is known by size and time; checksums find accidents, not forgeries]
- **N8** If `receive` is killed or runs out of space, a volume's snapshots are whole, and a rollback to the base and a new send mend the image. A plain file is left as `IMAGE.receiving`, and the next `receive` finishes it first. (backups › Send and receive)
- **N9** A stream has the documented layout, of version 1: its records are in order, do not overlap and lie within the size, its checksums are chained, a full one has no records of zeros, and nothing follows its end. (backups › The stream)
## O. Mending and repair while hosts run
- **O1** The hosts mend any one damaged or unreadable 4 KiB of metadata by themselves while guests run, and log `mended`. A request that needs it waits, for a few seconds as a rule. (repair › Mending; runbook › Damaged metadata) [not beside other damage, with timed fencing, before `atsfs upgrade`, or while a host has `--no-mending`; a used xattr record, or an inode that no mounted host has seen, takes an operator]
- **O2** Mending loses nothing of a live host's slot, a region, a held lease, an inode, a name bucket, who holds a lock, or a page with one good copy. (repair › Mending) [it may lose a verdict; the resume of a host that is fenced meanwhile; an unheld lease's tickets, and its protection if no mounted host has seen that; the order of waiters; a line of events]
- **O3** One host reads all tables about every two hours, so damage that nothing has met is found too. A host can mount by the superblock's copy. (repair › Mending)
- **O4** Where it takes an operator, the log says `cannot mend`, only that file gives EIO, and `check --repair` on a mountpoint repairs it from any host while all go on. (repair › Mending; runbook › Damaged metadata) [wider damage needs every host unmounted]
- **O5** After that, a file whose name is lost keeps its data as `/lost+found-NUMBER-unnamed`, owned by root, and the root directory stays in place with mode 0700. (repair › Mending)
## Q. Initiator names
- **Q1** No two mounted hosts share an initiator name. A daemon with the name of a mounted host is refused, and that host notices nothing. (storage › One name, two machines; CHANGELOG › Before you upgrade) [with the same host name too, only if that host beats within 3 s; before `atsfs upgrade`, only if the array answers READ FULL STATUS]
- **Q2** A spare machine may take the name of a host that was taken over, and none of that host's queued writes lands. It is refused until it has reached every portal that the other had. (storage › One name, two machines) [after `atsfs upgrade`]
- **Q3** One `--initiator-name` does for all of a host's sessions and commands. Where an array needs further names, or shares a registration among ports, the error says so and what to do. (storage › Names and CHAP, Ports that share a registration)
- **Q4** One program of a machine at a time uses a given name on a LUN. A command that finds it in use reads through the daemon, or is refused after 10 s. (storage › Names and CHAP) [containers share the two folders of names]
- **Q5** A name that may have a write on its way keeps its portal and its ISID, whatever the order of the URLs, whichever program comes next, and through a reboot. (storage › Names and CHAP) [the folder of names is writable and lasts]
- **Q6** On kernel paths, neither a mount nor a command that writes replaces the key of a mounted host of another name. (storage › Kernel block devices; operations › Look)
## R. Status pages and monitoring
- **R1** From any host, `status` warns of any host's lost paths, stopped guests and waiting requests about ten seconds after they begin, and of older versions. Each warning comes with its next step. (operations › Look; CHANGELOG › New; guide › A bad night)
- **R2** From any host, `top --all` shows the busiest hosts and up to eight images of each, from pages that a busy host publishes every five seconds. (operations › Look)
- **R3** `hosts` shows who is mounted, with versions and heartbeats; `ls` each image's size, space and holder, for just the path given; `du` the space by directory. These, `status`, `top` and `check` take `--json`. (guide › Look; CHANGELOG › Before you upgrade)
- **R4** `ls`, `du` and `status` tell of damage to a map's root, and of deeper damage once a host has met it; `info` reads one image's whole map. (operations › Look) [with over 1,000 files `status` goes by a count of up to half an hour ago, and says when]
- **R5** `status` also tells of a dead host, a takeover that is being retried, an avoided path, a nearly full file table, and for a day a journal whose last page was ruined. (tenants › Draining a host; reference › P5; storage › Paths; filesystem › Space; operations › A full thin array) [the last, once the journal is filled]
- **R6** `events` shows who took over whom, when and why. When a program gets EBUSY, EIO, ENOSPC or EAGAIN, the daemon's log says why. (guide › A bad night, A dead host; operations › Look) [an event lasts until four more mounts in that slot have ended; a blocked log drops lines]
- **R7** Each daemon serves the listed Prometheus metrics, with its 200 busiest images, and a port that is taken is only a warning. The package has alert rules and a dashboard for them. (operations › Monitor; guide › Look)
- **R8** Given a mountpoint, `status`, `hosts`, `ls`, `events`, `inspect` and `check` read through its daemon and need no key. They log in by themselves if that daemon is not reaching the array. (storage › Sessions)
## S. Tenants and guards
- **S1** A quota covers all files beneath its directory, with their snapshots, and quotas nest. At the quota a write that needs a new block gets ENOSPC, so its guest pauses or waits, and an `fallocate` that does not fit takes nothing. (tenants › Quotas) [`mv` into a full directory is not refused; an open file with no name counts only on its own host]
- **S2** A directory goes over its quota by at most two credits for each host that writes there; a credit is a quarter of what is left, from 16 MiB to 1 GiB. Other hosts feel a new quota within five seconds. (tenants › Quotas)
- **S3** At the quota, deletes still work, and so do overwrites and discards of what no snapshot shares. `atsfs quota DIR` shows what it uses, and `off` lifts it. (tenants › Quotas)
- **S4** `atsfs limit` on a directory caps each file beneath it, one by one. A file's own cap comes first, and then the nearest directory's. (tenants › Limits on I/O)
- **S5** Nobody can write, truncate, replace, rename or delete a protected image, on any host: even root gets EPERM, until `unprotect`. (tenants › Protecting a template)
- **S6** Guests go on reading a protected image, and its owner and mode can be changed. An image that is being written cannot be protected. (tenants › Protecting a template)
- **S7** libvirt starts no VM of the volume on a drained host and moves none there, and `can-migrate --from` refuses there, through reboots and until `undrain`. The VMs that it has keep running. (tenants › Draining a host) [about 60 hosts at once]
- **S8** A host that died is a warning in `status` until it comes back or `atsfs host forget` is run. (tenants › Draining a host)
## T. libvirt's hook, and the VMs of a dead host
- **T1** The package installs the hook, in a way that AppArmor allows. It refuses a stale migration or restore before any memory is copied. (guide › Install; guests › libvirt; CHANGELOG › New; reference › Tickets) [it believes that a revert puts back every disk, and that a migration from other storage copies the disk]
- **T2** Rightful migrations, restores, reverts, block jobs, disks that are plugged in, NVRAM, and migrations that copy a disk from other storage need no command. (guests › libvirt) [refused: hand-written `--xml`; a migration or save within a second of a start, a resume or a first disk; a restore onto a copy, or a migration onto one in the same volume]
- **T3** Each running domain's XML is kept as `.domains/HOST/NAME.xml` on the volumes that it writes. `atsfs vm list` shows each in the state that the table gives, and `ls --lost-by` a dead host's images. (guests › libvirt; guide › A dead host)
- **T4** `atsfs vm recover` waits out the grace and starts a dead host's domains from the XML that each had last, and they find all that they had flushed. One that was stopped in order is not recovered. (guide › A dead host; guests › libvirt)
- **T5** A lost domain with `atsfs:restart` is started and defined by exactly one survivor, about half a minute after the last heartbeat; lower priorities go first, four at a time. A drained host takes none, and a guest that shut down or crashed is not restarted. (guests › libvirt; guide › A dead host) [every host has its networks and devices]
- **T6** A host that lacks the memory, or cannot start the domain, leaves it to the others and tries again after 30 s. A host that is back before its domains are claimed restarts its own. (guests › libvirt)
- **T7** A host that was only cut off ends its old QEMU and undefines the restarted domain. A host refuses to boot a domain that was restarted or recovered elsewhere. (guests › libvirt; guide › A fenced host)
- **T8** A domain with `atsfs:resume` goes on by itself after a fence, unless another host has taken its disk; then `end-if-taken='yes'` destroys it. `atsfs:restart` implies both. (guests › libvirt; guide › Start a VM)
## U. Standing promises
- **U1** A program that follows the released user documents keeps working in the next release, or the changelog gives the step to take. (standing promise; CHANGELOG › Before you upgrade)
- **U2** A volume that an earlier release wrote opens whole, with every file's name, size, data and attributes, before and after `atsfs upgrade`. (standing promise; operations › Upgrade; CHANGELOG › 0.3.0) [volumes of format 1 are refused]
- **U3** Never lose "data that can't be replaced". (customer; the rest of the sentence in A16)
- **U4** The commands of the README and the guide work as written, the nightly backup, the restore and the import from VMware included. Every command has examples in its `--help`, and a manual page. (README › Try it; guide; guests › its opening) [Debian 12 or 13, as root; QEMU 7.2 to 10; libvirt 9 to 11]
- **U5** No known bug loses data in the supported set-up, and docs/known-issues.md has every open issue. The changelog names each security fix, and `atsfs --version` the release and its commit. (README › Known issues; SECURITY › Reporting a hole; CHANGELOG) [supported: iSCSI, an array that passes `qualify`, an initiator name for each machine, libvirt with QEMU's locks, every feature on]
## Weaker than before
"Old" is the list of c8361e0, or what c9a541fd added where that is named. Decided on purpose:
- C2. Old: it "answers nothing from memory: no hole, size, lock, empty discard or fsync". Decided: an answered write may vouch for an fsync that follows it within 50 ms. The reference does not say so; see below.
- H4. Old: the keeper exits after "20 s". New: after "the stale window", or six times that if a daemon comes and does not serve.
- D4 and D8. Old: a target "is refused once a later holder or the resumed source has written", and "a name lets in only the migration's target". New: it needs a ticket, some rightful guests need a command first, "a false word is believed", the word goes to "the next QEMU", and `--cancel` "no longer refuses a waiting target".
- G2. Old: "Overwrite, discard and delete work on a full volume". New: "An overwrite or discard of what a snapshot shares needs space". The decision named only overwrites.

Not among those decisions:
- C1. Old: only `--hold` waits in place of EIO. New: "So does a guest's QEMU that reads a qcow2 header".
- D1. Old: setting a time was not among the calls that a writer elsewhere refuses. New: it "gives `EBUSY` while another host writes it".
- D7. Old: the target's "first write makes the source let go", for any program. New: "Only a guest lets go", with one of three executables and a daemon that is root.
- D11. Old: `can-migrate` and the hook "refuse a source that does not hold each image". New: `can-migrate` "says whether" it needs a resume, and the hook refuses "a stale domain".
- E1. Old: "all that holds for the mount holds for it", and it "cannot be opened" once the image is deleted. New: "It cannot be mapped into memory", and only the changelog says that "no guest starts" on it.
- G1. Old: ENOSPC means full, and one host reaches 99%. New: a guest also gets it when its wait for pending space ends, and after any snapshot "only writes get its last 2%".
- G3. Old: a write waits "up to the grace plus a minute", and on a socket "up to ten minutes". New: for zeroing "without limit", and on a socket no limit is given.
- H1. Old: an upgrade "only delays calls". New: "this release cannot take over from c9a541fd or anything older".
- I5. Old: "A host has `--sessions` sessions". New: "if its share of keys allows", which is three at the brief's 48 hosts.
- J3. Old: "Damage fails only the files that it concerns". New: "which for a directory is every path through it".
- J5. Old (c9a541fd): `cp --force` replaces no file "that a lost guest remembers". New: "`rm`, `mv` and `cp --force` no longer keep a fenced guest's image for its resume".
- J6. Old: `status` exits "as things stand". New: it tells of deeper damage only "once a host has met it", and over 1,000 files its count may be half an hour old.
- No longer stated: that a file export goes at `umount` and "the next daemon mounts it anew" (E2); that the guest's cache "switch survives a migration" (E4, harmless now that every write is durable); that a mapping never shows "anything older than the descriptor's open or last lock" (B13); that swap never holds up "a path" (K3).
## Where the documents contradict each other or the brief
Conditions that take away part of the brief's or the customer's words:
1. A1 to A4 have no condition. With timed fencing "every promise then holds only while no delay or pause exceeds T", and a later write "can corrupt an image" (reference › What is assumed; runbook). Yet the reference also says "Neither deadline affects safety".
2. A1 and A16. "The sectors of a write that failed are undefined" (reference › P1), so a failed overwrite may leave neither the fsynced bytes nor the new ones. And a stale guest can write if its QEMU is not known by its executable, with no false word from anybody (reference › Tickets).
3. A3 says "The host gets errors instead". `--hold` and a qcow2 header's read wait instead. P3 also excepts arrays that admit by name (reference › P3).
4. A6 says that contested space is refused. A write on a socket, or one that waits for zeroing, waits with no stated limit (guests; reference › P7).
5. A7 has no condition. P5 has six, each dead recoverer can add a grace or a stale window, and a delete of several TiB "can be longer than the minute".
6. A14 says that a restart or a cut-off costs only time. A change can fail with EIO "made or not", or be seen twice (filesystem › After a failure). A rollback that is cut off is "whole" yet "may have zeros at its end", and a killed `receive` leaves a half-changed image under its own name.
7. U2 covers every earlier release. "Volumes of format 1 are refused" (CHANGELOG › 0.3.0), and no step is given.

Between the documents:

8. P3 says that no fsync is answered from memory and that this "rests on no clock". The decision on C2 allows 50 ms.
9. P7 says "ENOSPC means that the volume is full". A guest gets it while space is only pending (P7 itself), and so do a quota (tenants) and a file's xattrs (filesystem), which P7 does not list.
10. P9 says that a stalled host holds up "reads and writes of the images that it holds". P10 and filesystem.md say that a read never waits for the writer.
11. P10 says that after `close()`, or through a descriptor open for writing, reads see all that was fsynced. filesystem › Differences lets asynchronous reads, `copy_file_range` and `sendfile` lag. Likewise F1 and "should never get a wrong answer" stand beside a directory's lock that "stays on its own host".
12. P12 says that nothing a QEMU does gets its host fenced. SECURITY and the README say that one on a socket can.
13. The README and the changelog say that hosts mend "any one" damaged 4 KiB. repair › Mending leaves xattr records and unseen inodes to an operator, and says that a mended inode loses "nothing", against known issue W16. It also lets a lease lose its protection, against tenants' "Nobody can write".
14. guide › Upgrade says "VMs stay where they are", and names only 0.2 and builds "such as c8361e0 or c1c193b" to be emptied. The changelog and operations.md say so of c9a541fd too, and so of every upgrade to this release.
15. guide › Upgrade says that a damaged superblock refuses a reload and keeps a host from mounting. operations › Restart and repair › Mending say that both go on from its copy.
16. guests.md says that a bare migration with no locks needs `--from`, which the changelog puts "in place of `--name-only`". P4 still states its rules for `--name-only`, and known issue D36 advises it.
17. The runbook keeps a dead source's image for its target "up to a minute after the takeover". P4 says a minute from the handoff or half a minute from the takeover.
18. filesystem.md says that a file deleted on the host that has it open lives on. The changelog says that `rm` gives EBUSY for a running guest's disk "on its own host too".
19. filesystem › Locks says that a lock ends "with its daemon". operations › Restart says that locks carry over a crash of the daemon.
20. guests.md says that caps slow "a backup" too. backups.md says that the limit does not count a snapshot's reads.
21. P7 says that any discard of what a snapshot shares needs space. snapshots › Space says so only of one "that is not aligned to 4 KiB".
22. guests.md says that a socket export lasts "until `atsfs unexport` or a reboot". operations › Upgrade says to "export images again" after an unmount and a mount.
23. backups.md says that a snapshot's reads go on through takeovers. P3 says that every handle on a host that was taken over fails with EIO.
# What 9cc35496 promises besides
The lines above stay as they are. These have the same form.
## V. Clones
- **V1** A clone begins with just what its snapshot holds, and has its name only once it is whole. Making one copies nothing and takes 2 MiB. (reference › P11; snapshots › Clones) [an image of up to 8 TiB; up to 8 deep; after `atsfs upgrade`]
- **V2** "Nothing that you do to a template changes its clones. You can even delete it." A clone can have snapshots and clones of its own. (snapshots › Clones)
- **V3** An origin keeps its space, and counts among the 64, until its last clone has been deleted or flattened. `children` lists those, and `atsfs ls` shows the deleted templates that are kept. (snapshots › Clones)
- **V4** `flatten` gives a clone and its snapshots their own copy of all that they read from the origin, while the guest runs. The work goes on through migrations, restarts, takeovers and an interruption of the command. (snapshots › Clones) [on a nearly full volume the command fails, and the work waits for room]
- **V5** Each of these commands works on any host, for root or the daemon's owner, however the guest is attached. (snapshots › its opening)
- **V6** `check` reports a clone that does not lead to its origin as `bad_origin`, and a repair corrects that or sets it aside. A clone whose origin has lost any data is set aside too. (repair › Check, What a repair can save)
- **V7** A protected image's snapshots can still be deleted. (tenants › Protecting a template)
## W. Saved memory, TPM state, media and pools
- **W1** Memory that was saved with a snapshot can be restored after a rollback and `handoff --here --snapshot NAME`. No other memory can, and that only until the image is next written. (guests › Tickets; snapshots › Rolling back)
- **W2** `atsfs ticket --last` gives the ticket of whichever guest ended last. `handoff --here --boot` waits for a silent holder's takeover. (guests › What tickets take on trust, Without locks)
- **W3** A TPM's state may be a raw file, on the mount or exported with `--hold`, and migrates with `--from`. Only swtpm may map a file shared; others get ENODEV. (guests › Without locks, File exports; filesystem › What does not) [the first `swtpm_setup` runs on the mount]
- **W4** A file that a guest with no locks only reads can be written if it has `user.atsfs.rewritable` set to 1, and otherwise by nobody. (guests › Without locks)
- **W5** A libvirt `dir` pool works. Its probe of a file that a peer has deleted finds the file's end, and does not stop the pool. (guests › libvirt; reference › P6)
- **W6** Through a descriptor with `O_APPEND`, a write that would leave a gap gets EINVAL. Reading an ACL or an unset SELinux label gives EOPNOTSUPP. `atsfs ls --sizes` is a quick listing. (filesystem › What works, What does not; CHANGELOG › New)
## X. Proxmox VE
- **X1** The storage is shared, and inactive on a node that has not mounted the volume. Disks are raw and thin; it can also hold ISOs, backups, snippets and container templates. (proxmox › Set it up, What to expect) [Proxmox VE 9.3; each host name is the node's]
- **X2** Live migration needs nothing, even with a TPM. It fails at its start unless the source holds the disks. (proxmox › What to expect) [`PVE_MIGRATED_FROM`]
- **X3** Any snapshot can be rolled back to, or cloned. For one with memory the guest is paused, so that memory and disks fit after a rollback. (proxmox › What to expect) [the memory goes to an atsfs storage]
- **X4** A hibernated VM wakes on any node, unless one of its disks has been written since. (proxmox › What to expect)
- **X5** Linked clones do not need their template, which may be deleted. (proxmox › What to expect)
- **X6** On a node that is taken over, guests' requests wait. Once it has rejoined they are resumed, and each guest whose disk another node has taken is ended. A dead node's VMs start elsewhere, and can migrate and roll back while it is down. (proxmox › What to expect)
- **X7** Hot-plugging, resizing, moving a disk, cloud-init, backup with fleecing, restore, import and export work. (proxmox › What was run)
## Y. Suspension, keys, names and upgrades
- **Y1** The first recoverer of a crowd suspends every host that has been silent for half a grace, and its one reset drains them all. A suspended host that comes back to a live slot goes on with its guests unharmed. (takeover › Many hosts at once; reference › Glossary) [a cluster that has had eight hosts; iSCSI with default initiator names]
- **Y2** Once the LUN refuses a key, the hosts share its limit equally, less 16. (storage › Sessions) [the LUN holds two keys for each host and some more; `max-keys` if it holds fewer than 182]
- **Y3** On an older version's volume, a machine that takes a given initiator name is refused unless the events show that nobody was fenced, or it is given `--no-old-writes`. Until `atsfs upgrade`, no other host reuses a fenced host's slot. (storage › One name, two machines; CHANGELOG › Before you upgrade)
- **Y4** A mended inode never has older rights: if no host saw the last change of its owner or mode, it becomes root's alone, and the log says so. (repair › Mending)
- **Y5** The space of a deleted snapshot counts as pending only while it keeps coming back. (reference › P7)
## Weaker than at 3b9bbe59
- B5. Old: a read of a file that another host has deleted fails with ESTALE. New: "libvirt's probe of a pool's file finds its end instead".
- B6 and U1. New: a write past the end with `RWF_NOAPPEND` gives EINVAL, and `chmod` and `chown` give ENOSPC "if a file's extended attributes are full".
- C2. The reference now states the exception: "One fsync of a file for each answered write to it, up to 32, may still succeed within 50 ms of the latest."
- C4. New: a host that has just mounted counts a suspended peer's silence "from half a grace earlier".
- C5 and A7. A further condition: "the data of its latest first writes over a snapshot" can be read and written.
- C11. New: until `atsfs upgrade` "a mount can be refused" for lack of a slot, since a fenced host's is not reused.
- D5. New: a file with `user.atsfs.rewritable` can be written under a guest that reads it.
- E1. Old: a file export "cannot be mapped". New: swtpm can map it.
- H1. The guide now says too that a host on c9a541fd or older must be emptied first.
- J2. New: on a volume in use `check` does not judge "the count of used space, or `stranded`".
- M3 and B18. New: a clone, too, may have only 8 TiB, and a deleted snapshot that has clones still "counts among the 64".
- M8. New: a deleted snapshot's space does not come back until its last clone is deleted or flattened.
- M11. Old: after a rollback no guest that was saved earlier can be restored. New: one that was saved with that snapshot can.
- O2. Old: mending loses nothing of an inode. New: it may lose "its owner and mode".
- Q2. New: a new machine with a given name "may need `--no-old-writes` once", and a wrong one can lose data.
- S8. Old: a dead host is a warning until it comes back or is forgotten. New: also until "another host joins in its slot".
- U5. Old: no known bug "loses data". New: none "loses saved data"; an initiator name that was lent before an upgrade can lose it; and mending "can lose a migration's handoff" (against D6 and O2).
