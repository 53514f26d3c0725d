# The promises, checked in January 2027

A tester who read no source held a record of clients' calls against what the brief and the documents promised at c8361e0. Every daemon and the simulated array
was its own process. **Eight bugs broke promises, and all were [known issues](../../README.md#known-issues) already.** No run showed a block in two files or a fenced host's write landing.

## The runs

| Checker | Seeds at 1e27fad | at 3ab432e | at bef641f | Recorded calls | Faults |
|---|---|---|---|---|---|
| One written from the documents: 17 labs | 9101 to 9110 | 9112 to 9115 | 9116 to 9118 | 1,154,429, and 6.3 million requests of busy guests | 2,132 |
| [The history checker](../../tests/history/README.md): 12 mixes of options, all green | 91001 to 91009 | 91010, 91011 | 91012 | 757,907 | 257 |
| A new one, for copies, rights, races and repair: 5 labs, all green | 9151 to 9153 | 9154 | 9155 | 100,675 | 880 |

The first and the third are not in this repository. The first had every kind of call behind its known bugs switched on. One of its labs (9109) had 48 hosts, 6,000 images and a stall
of 90 s. The third went red, as it should, when modes, blocks and a copy's source were changed off the record; it judges answers, and not whether an error had a cause.
The machine's load was 50 to 165 on 32 cores. A seed fixes the faults' draw, and not the timing.

## Broken

| Promise | What was seen | Times | Seeds |
|---|---|---|---|
| An fsynced write survives | Garbage in fsynced sectors beside a torn write of under 4 KiB | 6 | 9110 |
| An append lands at the true end, or fails | A program named like QEMU overwrote a peer's fsynced record, or left a gap | 1,132 | 9102, 9107, 9110, 9113, 9117 |
| A handoff's name lets in only the migration's target | Another program on the named host took a running guest's image | 18 | those, and 9109 |
| A stale target is refused | One that had no driver got in by a socket | 2 | 9109, 9113 |
| Locks exclude across hosts | A shared byte of QEMU's was held beside a peer's exclusive lock | 163 | 9102, 9107, 9110, 9113, 9117 |
| With no daemon no call hangs, and a killed host mounts again | A child of the killed daemon kept the mount alive. Calls and the next daemon hung for 320 s, until the child was killed by hand | 1 | 9110 |
| A restart only delays a migration | It lost the name, and the target's first write got `EBUSY` | 1 | 9113 |
| A write that waits for space holds up nothing else | It held up its file's fsync, on the mount and on a file export | 7 | 9101, 9112, 9116 |

Two more alarms are probably the checker's own, though neither record proves it:

- **9110: an image taken from a live holder.** The hang above had thrown that guest's manager off course, so its end is not in the record. Its process was gone afterwards, and 111 s earlier a rival was rightly refused.
- **9112: an overwrite on a socket took 1.4 s beside a write that waited for space.** The array's log shows it sent within a millisecond and done within four. The client's threads collect their answers under one unfair lock.

## Held

Each but for the table above.

| Promise | What was judged |
|---|---|
| Fsynced and closed data survives; no read shows another file's bytes; holes read as zeros | 285,527 reads and 6.8 million cells of busy guests; all read again after every host and the array had crashed |
| No block is in two files; the reserve is zeros | 46,600 blocks of maps and 14,732 of the reserve, read with none of atsfs's code |
| A fenced host's writes never land, and its handles fail | 625 drained keys; 202 late writes, up to 90 s old; 346 fenced handles |
| One writer; a target reads all that its source wrote; no third host gets past a name | 11,053 leases; 568 migrations; 323 stale guests; 269 tries by a third host |
| Takeovers keep both deadlines, and a dead host is reclaimed in time | 102 takeovers; 33 deaths, of which the slowest took 121 s with a window of 120 |
| A stall, a reset or a failed path costs only time; others are not delayed | 5,788 errors, each with a cause; 31 foreign resets; the slowest bystander took 1.5 s |
| Many hosts grow at once | 40 of 48 in one second; 32,833 first writes |
| `ENOSPC` means full, and a full volume can be overwritten | 3 fills to 99% |
| Names, attributes and sizes are durable and seen elsewhere | 4,937 lookups, 1,830 attributes, 1,264 replaced files, 20,818 sizes |
| Of hosts that race to create a file, a directory or an xattr, one wins | 2,589 races |
| Other locks exclude, and data follows them | 8,057 locks |
| Each call takes effect once across a restart | 66,199 steps, 1,257 of them across one |
| A guest is resumed only if it may be; a fenced one cannot migrate | 58 verdicts; 22 tries |
| Caps hold | 188 capped seconds |
| An old or empty run directory undoes nothing | 30 old and 20 empty ones |
| An unmount amid discards and truncates leaves the volume sound | 32 unmounts |
| `atsfs cp` names only a whole copy of one moment, at most 2 s before it began | 1,184 looks at copies that were made, and 508 at ones that were refused or killed |
| Owners, groups and modes hold, whichever host changed them | 3,516 calls allowed and 4,000 denied |
| QEMU never gets its lock with an old size | 1,675 starts, and 652 refusals |
| `check` raises no false alarm; a crash needs no repair | 63 checks in use, and 20 at rest |
| A repair can be interrupted and keeps fsynced data; a file that keeps its name is whole | 10 repairs, each after two tries that were killed: 5 after a crash under load, and 5 with some 25 records destroyed |

## Not checked

Kernel devices, timed fencing, real QEMU, libvirt and its hook; upgrades and mixed versions; `qualify`, and the refusals of `format` and of a second mount; a lost reservation, and a LUN that is
cloned or rolled back; backing images; mappings; an export's owner; `--end-taken`; floods, bounds on memory, and hostile guests or arrays. Most known issues lie there, or need a sequence that these
clients do not make, so a promise that held here can still be broken by one of them.
