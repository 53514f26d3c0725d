# The promises, checked in January 2027

A tester who read no source held a record of clients' calls against what the requirements and the documents promised at c8361e0. Every daemon and the simulated array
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

## Again, after more fixes

The same list was checked on new seeds at 239d9af, built with Debian's hardening. **Six bugs broke promises, of which two were known issues.** No run showed a lost fsynced write,
a block in two files or a fenced host's write landing. Nothing that came after that commit was run, so the fix for dead mounts in 4368648 was not.

| Checker | Seeds | Recorded calls | Faults |
|---|---|---|---|
| The one written from the documents: 9 labs | 9201 to 9209 | 279,583, and 2.3 million requests of busy guests | 713 |
| The history checker: 8 mixes of options, 7 green | 92001 to 92008 | 418,371 | 144 |
| The one for copies, rights, races and repair: 2 labs, both green | 9251, 9252 | 17,427 | 160 |
| A new one, for growing files, `syncfs`, backing images and mappings: 7 labs | 9262 to 9264, 9267, 9270, 9271, 9273 | 149,894 | 532 |

The first now has a target with no locks open its disk as a QEMU with `-incoming` does. Its judges are as strict as they were. The new one is not in this repository either,
and went red when appends were replaced by zeros off the record. Four labs had a real stall of 90 s: of some hosts in 9202 and 9205, and of all in 9262 and 9273.

### Broken at 239d9af

| Promise | What was seen | Times | Seeds |
|---|---|---|---|
| `stat` shows every size that was fsynced | It showed an older one, even 0, while another process on its host first opened the file. That takes no fault: a script saw it in 11 of 1,084 calls, and in none of 1,359 without the other process | 2 | 9271 |
| An append lands, or fails | One that a full thin array refused got `ENOSPC`, yet the file grew, and readers got zeros | 15 reads | 9264 |
| A stale target is refused | One with no driver got in by a socket, having connected before its source first ran the disk. The rightful target and the source were then refused. A script shows it each time | 1 | 9201 |
| A rightful target gets the image | Its open got `EBUSY`, because an earlier source with a dead descriptor lived on a host that had mounted again. The log said to run `atsfs resume` there, which listed no guest | 3 | 9206 |
| With no daemon no call hangs, and a killed host mounts again (known) | With a mapped file, the mount outlived its daemon and keeper, and the next daemon hung until `umount -f` or the run's end | 3 | 9267, 9271 |
| Locks exclude across hosts (known) | A shared byte of QEMU's was held beside a peer's exclusive lock | 61 | 9201, 9206, 9209 |

Three more alarms were the checkers' own:

- **92005: two hosts saved nothing for 125 s.** The load had ended. Each had a guest on a socket whose write waited on a full volume, as it may, and returned once the filler was deleted.
  The history checker does not allow for that when `--fill` meets `--exports`, and was left as it is.
- **9270: three files were missing.** They were looked for under the bare mount point of a host that was down, and were whole at the end.
- **9262, 9263: a repair did not refuse a volume in use.** It had found nothing to mend. Later labs damage a record first, and each repair refused.

### Held at 239d9af

Each but for the table above. The counts leave out the history checker, which judged 118,603 reads, 148 fences and 341 migrations.

| Promise | What was judged |
|---|---|
| Fsynced and closed data survives; no read shows another file's bytes; holes read as zeros | 61,139 reads and 2.3 million cells of busy guests, with small writes torn |
| So does a write before `syncfs`, or one that was only answered | 5,600 calls of `syncfs`; 183 whole files, 65 of them after their writer had failed or everything had crashed |
| A reader of a growing file gets no zeros and no false end | 93,042 reads, 85,625 of them at the end |
| No block is in two files; the reserve is zeros | 4,638 blocks of maps and 9,862 of the reserve |
| A fenced host's writes never land, and its handles fail | 86 drained keys; 13 late writes, up to 90 s old; 67 fenced handles |
| One writer; a target reads all that its source wrote; a name lets in nobody else, and outlasts a restart | 1,453 leases; 253 migrations; 148 stale guests; 133 tries by a third host |
| Appends land at the true end, whatever the program is called | 4,835 appends |
| A backing image is written by nobody | 2,122 reads, and 40 refused writes |
| A mapping lags by at most 2.5 s; a file that a peer has deleted cannot be read | 7,918 and 374 reads |
| Takeovers keep both deadlines, and a dead host is reclaimed in time | 26 takeovers; 7 deaths, of which the slowest took 122 s with a window of 120 |
| A stall, a reset or a failed path costs only time; others are not delayed | 1,116 errors, each with a cause; none when all hosts stalled for 90 s; the slowest bystander took 1.2 s |
| `ENOSPC` means full | 9 fills to 99%, 8 of them the history checker's |
| Names and attributes are durable and seen elsewhere; a race has one winner, also with `RENAME_NOREPLACE` | 1,479 lookups, 557 attributes and 1,668 races |
| Other locks exclude, and data follows them | 4,168 locks |
| Each call takes effect once across a restart | 31,655 steps, 418 of them across one |
| A guest is resumed only if it may be; a fenced one cannot migrate; caps hold | 6 verdicts; 20 tries; 47 capped seconds |
| Copies are whole; owners and modes hold; QEMU never gets its lock with an old size | 327 looks at copies; 1,260 calls; 381 starts |
| `check` raises no false alarm; a crash needs no repair; a repair can be interrupted | 16 checks in use; 4 repairs |
| A second mount under a live name, `format --force` and a repair refuse a volume in use | 7, 7 and 5 tries |

### Not checked at 239d9af

48 hosts, and many hosts that grow at once. A write that waits for space beside its file's fsync: no write waited long enough to be judged. And still kernel devices, timed fencing, real QEMU,
libvirt and its hook; upgrades and mixed versions; `qualify`; a lost reservation, and a LUN that is cloned or rolled back; an export's owner; `--end-taken`; floods, bounds on memory, and hostile guests or arrays.

## A third time, with 48 hosts, real guests and an upgrade

The same list was checked on new seeds at 4671061. **Two bugs broke promises, and both are known issues.** No run showed a lost fsynced write, a wrong byte, a block in two files
or a fenced host's write landing. Nothing that came after that commit was run. The machine's load was 60 to 120 on 32 cores.

| Checker | Seeds | Recorded calls | Faults |
|---|---|---|---|
| The one written from the documents: 8 labs, 6 green | 130001 to 130008 | 921,138, and 3.1 million requests of busy guests | 652 |
| The same across a rolling upgrade from c8361e0: 2 labs, both green | 130042, 130043 | 126,733 | 197 |
| The history checker: 5 mixes of options, all green | 130011 to 130015 | 204,696 | 66 |
| Those for copies, rights, repair, growing files and mappings: 3 labs, all green | 130021 to 130023 | 43,558 | 171 |
| A new one, with real QEMU guests that verify their blocks: 5 labs, all green, 2 of them across that upgrade | 130031, 130033 to 130036 | 179,812 synced blocks | 240 |

Two labs (130001, 130006) had 48 hosts, 6,000 images and a stall of 90 s with writes queued; the first had 200 TiB. The first checker made every kind of call behind its known bugs,
except in 130042 and 130043, where the older daemons still have those bugs. It went red, as it should, when writes were dropped off the record (130009). The new one is not in this repository.

**A daemon of c8361e0 cannot be replaced under its guests,** since its saved state is of another version. `atsfs restart` refused each time, as it must, and one that was started all the same
ran the earlier version. So each host was unmounted and mounted again, after its real guests had migrated away.

### Broken at 4671061

| Promise | What was seen | Times | Seed |
|---|---|---|---|
| A rightful target gets the image (known) | Its open got `EBUSY`: an earlier source lived on, on a host that had been evicted during its switchover | 1 | 130008 |
| A write that waits for space holds up nothing else (known) | On a file export it held up its file's fsync for 2.3 s | 1 | 130003 |

Two more labs are not counted, because the new checks were wrong:

- **130032: a source went on after its target had written.** It had only printed what it had synced before its stop: the same numbers as its target's first, and then an I/O error.
  The check now compares with those, and also demands the error.
- **130032, 130041: the upgrade was refused.** These labs expected a restart to change the version, so every host was still old. The second was ended early.

### Held at 4671061

Each but for the table above. The counts leave out the history checker, which judged 59,978 reads, 56 fences and 52 migrations, and but for the last row the labs 130042 and 130043.

| Promise | What was judged |
|---|---|
| Fsynced and closed data survives; no read shows another file's bytes; holes read as zeros; a peer's read lags by at most 2 s | 248,057 reads and 2.8 million cells of busy guests; 10 real guests' disks after every host and the array had crashed |
| A reader of a growing file gets no zeros and no false end; `syncfs` saves | 21,712 reads; 1,436 calls of `syncfs` |
| No block is in two files; the reserve is zeros | 57,654 blocks of maps and 6,889 of the reserve |
| A fenced host's writes never land, and its handles fail | 142 drained keys; 78 late writes, up to 91 s old; 480 fenced handles |
| Many hosts grow at once | 40 of 48 in one second; 47,805 first writes |
| One writer; a target reads all that its source wrote; a stale guest is refused; a name lets in nobody else | 15,533 leases; 389 migrations; 217 stale guests; 232 tries by a third host |
| So too with real QEMU: raw, qcow2, a file export, a socket, and no locks | 150 migrations and 27 cancelled ones; 53 sources and 129 third hosts refused |
| Takeovers keep both deadlines, and a dead host is reclaimed in time | 41 takeovers; 11 deaths, of which the slowest took 121 s with a window of 120 |
| A stall, a reset or a failed path costs only time; others are not delayed | 2,218 errors, each with a cause; none for 2 real guests whose host stalled for 90 s, nor when all hosts did; the slowest bystander took 1.2 s |
| Timed fencing holds within its delay | The history checker's 130015, with kills, restarts and evictions |
| A guest is resumed only if it may be; a fenced one cannot migrate; caps hold | 8 verdicts, and 14 resumes of real guests; 54 tries; 35 capped seconds |
| `ENOSPC` means full | 1 fill to 99%, besides the history checker's |
| Names, attributes and sizes are durable and seen elsewhere; a race has one winner | 2,437 lookups, 966 attributes, 34,565 sizes and 382 races |
| Appends land at the true end; locks exclude, now on QEMU's bytes too | 7,345 appends; 4,385 locks, 1,231 of them on those bytes |
| Each call takes effect once across a restart; a killed host mounts again, also with an old or empty run directory | 43,861 steps, 497 of them across one; 365 returns |
| A backing image is written by nobody; a mapping lags by at most 2.5 s; a deleted file cannot be read elsewhere | 607, 1,885 and 132 reads |
| Copies are whole; owners and modes hold; QEMU never gets its lock with an old size | 135 looks at copies; 548 calls; 125 starts |
| `check` raises no false alarm; a crash needs no repair; a repair can be interrupted | 17 checks in use and 9 at rest; the repairs of 130021 |
| A second mount under a live name, `format --force` and a repair refuse a volume in use | 2 tries each |
| Versions mix; `upgrade` refuses while a host is old; afterwards the older version refuses the volume | 17 hosts changed under load and faults; 4 upgrades; 37,568 reads and 88 migrations, and 75 of real guests |

### Not checked at 4671061

Kernel devices; libvirt and its hook; a restart into another version; `qualify`; a lost reservation, and a LUN that is cloned or rolled back; an export's owner; `--end-taken`; floods, bounds on memory,
and hostile guests or arrays. Most known issues lie there, or need a sequence that these clients do not make.

## A fourth time, with libvirt and kernel devices

The same list was checked on new seeds at 654e6b81 (150001 to 150033) and at 651cfc69 (from 150102). **Three bugs broke promises: one known issue, one new, and one that may be either.**
No run showed a lost fsynced write, a wrong byte, a block in two files or a fenced host's write landing. The machine's load was 100 to 250 on 32 cores.

| Checker | Seeds | Recorded calls | Faults |
|---|---|---|---|
| The one written from the documents: 10 labs, 6 green | 150001 to 150007, 150102, 150104, 150105 | 569,867, and 2.1 million requests of busy guests | 1,002 |
| The history checker: 6 runs, 4 green | 150011 to 150013, 150111, and 2 at each commit | 372,488 | 63 |
| Real QEMU guests: 2 labs, both green | 150021, 150121 | 852,112 synced blocks | 82 |
| Real libvirt with our hook: 4 labs, all green | 150022, 150023, 150122, 150123 | 29 migrations | 76 |
| An emulated host on a kernel device with two paths: 3 labs, all green | 150032, 150033, 150132 | 6,912 synced blocks | 48 |
| Copies, rights and repair: 2 labs, both green | 150031, 150131 | 4,345 | 46 |

One lab (150001) had 48 hosts, 6,000 images, 200 TiB and a stall of 90 s with writes queued. The first checker made every kind of call behind its known bugs. Its migrating guests
now run under an executable with QEMU's name, and its judges are unchanged. The last four are new, and not in this repository; they use the tests' own labs and guests.
Those for real QEMU and for rights went red, as they should, when given false expectations.

Seven more runs at 651cfc69 were all green, and are in no count here: a second with 48 hosts and a stall of 90 s (150101), three other labs of the first checker (150103, 150106, 150107),
two histories (150112, 150113) and a kernel device (150133).

### Broken at 654e6b81 and 651cfc69

| Promise | What was seen | Times | Seeds |
|---|---|---|---|
| A guest is resumed with all of its disks or none | One that closed a disk while `atsfs resume` ran was called resumed. Its other disks worked, and each open of that one got `EIO`. A script shows it each time, also at c1c193b | 9 opens | 150004 |
| A rightful target gets the image | Its open got `EBUSY` for a left-over QEMU, on a host that had come back with an old run directory. The record shows one there only of another image, which is more than the known issue says. The cause was not established | 2 | 150007, 150102 |
| A write that waits for space holds up nothing else (known) | On the mount it held up its file's fsync, for up to 7.4 s | 4 | 150004, 150104, 2 |

Both histories of seed 2, on a volume that was 99.5% full, also said that a host "saved nothing" for 129 s. That is [the checker's own](../bugs/history-counts-a-wait-after-its-end.md):
the load had ended, and a socket's write waited for space. The checker allows for that with `--exports`, and not with `--migrating-guests`.

### Held at 654e6b81 and 651cfc69

Each but for the table above. The counts leave out the history checker, which judged 116,676 reads, 72 fences and 98 migrations.

| Promise | What was judged |
|---|---|
| Fsynced and closed data survives; no read shows another file's bytes; holes read as zeros; a peer's read lags by at most 2 s | 150,545 reads and 2.2 million cells of busy guests; 10 real guests' disks after every host and the array had crashed |
| No block is in two files; the reserve is zeros | 39,627 blocks of maps and 9,317 of the reserve |
| A fenced host's writes never land, and its handles fail | 285 drained keys; 56 late writes, up to 90 s old; 368 fenced handles |
| So too on a kernel device, whose fsynced writes a peer reads | 12 takeovers of a host that was stalled, cut off or paused |
| Many hosts grow at once | 40 of 48 in one second; 29,404 first writes |
| One writer; a target reads all that its source wrote; a stale guest is refused; a name lets in nobody else | 8,143 leases; 323 migrations; 215 stale guests; 161 tries by a third host |
| So too with real QEMU: raw, qcow2, a file export, a socket, and no locks | 193 migrations and 64 cancelled ones; 78 sources and 193 third hosts refused |
| So too under libvirt, whose hook exports disks and resumes domains | 29 migrations; 29 third hosts refused; 10 resumes |
| Takeovers keep both deadlines, and a dead host is reclaimed in time | 48 takeovers; 16 deaths, of which the slowest took 122 s with a window of 120 |
| A stall, a reset or a failed path costs only time; others are not delayed | 2,455 errors judged; 12 foreign resets; the slowest bystander took 2.8 s |
| A guest that a peer has touched is not resumed; caps hold | 13 verdicts; 20 capped seconds |
| `ENOSPC` means full | 2 fills to 99%, besides the history checker's |
| Names, attributes and sizes are durable and seen elsewhere | 1,536 lookups, 588 attributes and 16,181 sizes |
| Appends land at the true end; locks exclude | 7,788 appends; 4,679 locks, 2,067 of them on QEMU's bytes |
| Each call takes effect once across a restart; a killed host mounts again | 21,408 steps, 440 of them across one; 541 returns |
| Copies are whole and of one moment; owners and modes hold | 1,005 copies, and 166 that were refused or killed; 2,376 opens |
| `check` raises no false alarm; a crash needs no repair; a repair keeps fsynced data | 27 checks in use and 12 at rest; 4 repairs, each of 25 random sectors of metadata. No file had to be set aside |

### Not checked at 654e6b81 and 651cfc69

Any later commit. Timed fencing; upgrades and mixed versions; `qualify`; the refusals of `format`, of a second mount and of a repair; a lost reservation, and a LUN that is cloned or rolled back;
backing images, mappings and `syncfs`; an export's owner; `--end-taken`; a socket under libvirt; a restart on a kernel device; floods, bounds on memory, and hostile guests or arrays.

## At b477d864

The same checkers and lanes on new seeds (150201 to 150233, and the history of seed 2), unchanged, but started by an author of the code. The machine's load was about 90.
The product's only later change is that [a takeover's reset is not repeated needlessly](../bugs/reset-with-no-cause.md).

Of 17 runs, 14 were green. None showed a lost write, a wrong byte, a block in two files, or a write of a fenced host.

| Broken | What was seen | Times | Seed |
|---|---|---|---|
| A healthy host is not delayed (new) | [A refused removal held up its file's writes](../bugs/refused-removal-holds-up-writes.md) for 5 s. This was the lab with 48 hosts and a stall of 90 s | 3 | 150201 |
| A rightful target gets the image (known) | `EBUSY`, after a host had come back with an old run directory | 1 | 150207 |
| A write that waits for space holds up nothing else (known) | Fsyncs waited 4.8 s on a full volume | 4 | 2 |

The other promises of the last table held: in 613,695 calls and 1.9 million requests of guests under 687 faults, with 273 migrations and 153 stale guests; in four histories of 308,850 entries;
in 105 migrations of real QEMU and 15 under libvirt; in 7 takeovers on a kernel device; and in 567 copies and 2 repairs. What was not checked then was not checked now.

## At 44d8af2c, whose product is final

By someone who read none of the code, with the same checkers, on seeds 150301 to 150333 and the history of seed 2. Of 17 runs, 12 were green.
None showed a lost write, a wrong byte, a block in two files, or a write of a fenced host. The other promises held as before, and the same ones were not checked.

| Broken | What was seen | Times | Seeds |
|---|---|---|---|
| A name lets in nobody else (new) | [A third host wrote](../bugs/name-ends-at-a-restart-after-a-takeover.md) after a takeover and a restart | 1 | 150302 |
| Open files outlive the daemon (known) | With 48 hosts and a stall of 90 s: one had no daemon for 31 s, and its keeper gave up after 20 | 127 | 150301 |
| A rightful target gets the image (known) | `EBUSY` for a left-over QEMU, mostly after an old run directory | 13 | 150302, 150307 |
| A write that waits for space holds up nothing else (known) | Fsyncs waited up to 4.8 s | 4 | 150304, 2 |
