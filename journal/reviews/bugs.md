# Bugs found, and the layer that found each

| What went wrong | Found by | Fix |
|---|---|---|
| A LUN reset that took longer than a heartbeat never ended: its own notice made the path log in again, which lost the reply, so it was sent again | simulation, scenario for trap 6 | The notice is put off until the reset has returned |
| close() did not publish what a handle had written before it lowered its access, if another handle kept the lease (P10) | seeded simulation | close() always publishes |
| A host that died in a rename over an empty directory left it linked but outranked. Until the sweep, a peer could create in it, and the new file ended up in a deleted directory | review while writing the Spin model of names, which then showed it | a create resolves its directory's own name (`create_resolves_its_directory`) |
| A write queued behind a truncate on a fenced host failed with a plain I/O error, not as fenced | seeded simulation | Fencing is reported first |
| An unmount waited out the whole of a write's patience for space, since the frees that the write waited for had been stopped | seeded simulation | The pool fails its waiters first |
| An unmount or a handoff could release a file's lease in the middle of its unlink, which then committed with no lease and left an orphan that nobody freed | seeded simulation | An unmount waits for changes to names; a removal holds the lease as a lock does |
| `iscsi-ls` could not list the simulated SAN, whose power-on attention was 29/01 | stock clients against the SAN | it reports 29/00 |
| One flipped bit in the read of an inode made the tidier give a deleted file up as damaged, and its space stayed taken | seeded simulation | A file's records are read again before they count as damaged |
| A journal that changed a leaf and freed its map block in one tenure, which no host writes, made replay write the leaf to block 0, over the superblock | fuzzing of replay | such a file is marked damaged |
| A map entry with a right checksum and a block past the end of the volume was written to | fuzzing of mount | a write past the known end reads the superblock again, and fails unless the volume has grown |
| A repair made lost+found on a free index and left that index's torn root page as it was | fuzzing of check and repair | it writes a root page for lost+found |
| `status`, `check` and the like failed on a LUN with no reservations, which is what timed fencing is for | real processes | they register only where the LUN knows keys |
| When the array failed the write that unlocks a name, no other host could change that name for as long as this one stayed mounted | seeded simulation | The unlock is tried again in the background |
| A file that was unlinked just after its create or link committed, on the same host, was marked as linked afterwards, and its space was not freed | seeded simulation | It is marked while the name is still locked |
| A reset that ended a path's login commands in silence left a healthy host idle for 9 s, long enough to be evicted under a short window (P8) | seeded simulation | A path that is coming up is probed each second too |
| On LIO, a preempted host's writes landed after PREEMPT AND ABORT had returned | `atsfs qualify`, on LIO with a slow disk | A reset follows each preemption there (linux-lio.md) |
| Qualify passed LIO's iblock backstore, where COMPARE AND WRITE is not atomic after a refusal | A second run on the same LIO | It races again after the fencing checks |
| Qualify left keys on tgt, and `format` then skipped its checks because the LUN looked used | The tgt test | CLEAR removes them, and only an atsfs volume is exempt |
| On LIO with fixed initiator names, every command after a format was shut out by the key that the format had left | The LIO cluster test | Observers of one name reuse the lowest free ISID |
| After a migration within one host, the source could be resumed although the target had written | real guests | an opening that unlocked QEMU's byte checks the write mark when it locks it again |
| A migration's target on an export, still waiting for the lease when its resumed source ended, wrote old blocks over synced ones | real guests, with a stalled target | a source that runs on leaves a note on the image (export-lease.md) |
| When a stranger replaced the reservation with one of another type, hosts hung for good instead of failing their requests | simulation, scenario for trap 5 | It counts as a lapsed reservation |
| close() skipped its flush after an overwrite if the wall clock had been set back, so a power cut could lose what was closed (P10) | reading the code, then a scenario | Every change forces the next publish, whatever the time |
| A recoverer's reset ended its own heartbeat, which then waited for the reset; if that was slow, the recoverer was evicted (P8) | seeded simulation | A path's commands are given a moment to end before it sends a reset |
| A third host could unlink or rename over an image that was being kept for a named successor, in mid-migration | independent check on real processes | Removal respects the successor, as a write does |
| The guarantees said that a reader with no lease lags by at most 2 s. Around a stall of the writer it lagged by 2.07 s, and by 10.7 s across a 10 s outage | independent check on real processes | At first only the document was weakened. Now the reader looks in the writer's journal, and waits (reader-lag.md) |
| close() of a file with nothing to publish waited for a stalled array, which hung any fork and exec by a process that had it open | the demo | FLUSH publishes only an opening's unpublished changes |
| An append that waited behind a truncate wrote at the old end of the file | seeded simulation | A truncate excludes appends |
| After a crash of dozens of hosts, one recoverer's parallel resets kept ending each other, and healthy hosts were evicted in the storm (P8) | campaign of a million seeds | A host's resets go one at a time, and those that wait share the next |
| On a volatile LUN without FUA, a host believed a slot that a power cut then took back, and never recovered that peer (P5) | campaign of a million seeds | There, a read of slots is followed by a flush |
| A file that a dead host's rename had replaced was not freed if another host held it when the rename was finished | campaign of a million seeds | After a release the holder looks whether the file is still linked |
| When a zeroing failed in part, the rest stayed unflushed after its region was given back. At the host's next reconnection it was sent again, over a peer's synced data (P1) | safety review, then a scenario | A failed zeroing is flushed too |
| Likewise a scrub that failed in part: its sector outlived the lease, and overwrote the next holder's synced write (P1) | safety review, then a scenario | A failed scrub is flushed |
| Likewise a replay that failed in part: the recoverer yielded, and could later write an old map page into a block that had been reused (P2) | safety review, then a scenario | A failed replay is flushed before the yield |
| With timed fencing, a host that had been cut off and taken over sent its unflushed writes again when its path came back, though no command had been delayed (P3) | safety review, then a scenario | A host with no path fences itself before a peer can have finished waiting for it |
| A writer that could not read a reader's slot judged the reader's mark by an old copy, and took the lease (P4) | safety review, then a scenario | Any mark of an unreadable slot counts |
| A lease that was won with its reply lost, and could not be read back, kept every other host out for as long as this one stayed mounted | safety review, then a scenario | A failed claim is taken out of the record, in the background if need be |
| One failed read, while a reader took the writer lease or tidied, left every read on that host failing until all its handles were closed | safety review, then a scenario | The map is loaded again |
| A joiner with no slot counted an outage of the whole array against the hosts in the rescue slots, and evicted them (P8) | campaign of a million seeds | It counts only time in which its own reads were prompt |
| Three bad reads in a row made the tidier leave a deleted file to the routine sweep, ten minutes later | campaign of a million seeds | It tries once more, two heartbeats later |
| A stat that was delayed past its file's deletion and the reuse of its index reported a size of 0 | campaign of a million seeds | A blank root is believed only if the file still exists |
| A deleted file's map block could be rewritten as guest data before its free was in the journal. After a crash the file still owned it, read the data as a damaged map, and was never freed | safety review, then a scenario | The free is made durable before the block is zeroed |
| A replay that found one copy of a page torn, and could not read the other just then, marked the file as damaged for good (P1) | safety review, then a scenario | It counts as a failed read, and the takeover is tried again |
| A region that was won with its reply lost, and could not be read back, was kept from every other host (P7) | safety review, then a scenario | It is claimed again in the background, and given back |
| On a LUN without FUA, a failure of the flush that follows a claim was forgotten, so a later fsync could vouch for writes that the array had dropped (P1) | safety review, then a unit test | Every failed flush has the unflushed writes sent again |
| `atsfs ls \| head` aborted on the broken pipe, leaving its key behind; a repair could have been cut short the same way | use from the shell | Commands print through `say`, which cannot throw |
| A mount or a check that logged in during a stall of over 2 s failed, when the stall ended, with "the connection was lost" | use from the shell | A path that has logged in gets further tries until the 10 s of an open are over |
| `format --region-size 1M` on 200 TiB set out to write a region table of 100 GiB | use from the shell | At most 2^24 regions; the refusal names the smallest size that fits |
| After an interrupted `lab up`, `up` said that there was a lab and `down` that there was none | use from the shell | `down` looks for processes and mounts, and needs no lab.json |
| `atsfs evict` failed if a peer had just taken the host over, so a cluster manager's fencing step would fail at random | use from the shell | Evicting a host that has ended succeeds |
| `atsfs-san fault --host Alpha` silently struck nobody, since the initiator calls itself alpha | use from the shell | Faults match a host in any case |
| On a kernel device, `status` and `check` failed with "the LUN is reserved" if one of the daemon's paths was without its key | a Linux guest on dm-multipath | An observer that borrows the key moves to another path |
| A create or an unlink that won with its reply lost, and could not be read back, left an orphan until the next routine sweep | safety review: seeds with long runs of errors, then a scenario | The file is handed to the tidier |
| A host fenced itself just after mounting if one path's READ KEYS, sent before any path had registered, came back late (P8) | campaign of a million seeds | Only keys asked for after the registration must show a witness |
| The key of a joiner that had waited long for a slot was swept just after it got one | campaign of a million seeds | The slots are read again first, which narrows the race to a round trip |
| A joiner that won a slot unseen, and was taken over, went on to take a second slot under the key being preempted | campaign of a million seeds | It fences itself |
| A deleted file was left to the routine sweep if a slow host held a reader lease on it for two heartbeats | campaign of a million seeds | That reader takes the job |
| A directory could be opened and written as a file while its own host was making or removing it | campaign of a million seeds | An Image remembers that it is a directory |
| On LIO, just after a format, two commands under one `--initiator-name` shut each other out, and the loser said that the LUN held no volume and suggested formatting it | two runs of the LIO test at once | It says that it is kept out. Running one such command at a time is still the rule (docs/storage.md) |
| A lease whose lowering failed was given up all the same, while the mount believed that it was still held | seeded simulation with long runs of errors | A lowering always takes effect, and the mount knows that |
| An orphan waited for the ten-minute sweep when the read after its release failed, or when the unlink of a replaced file won unawares | seeded simulation with long runs of errors | Both go to the tidier, which asks again |
| A sweep that could not read some records counted as done, so an orphan waited ten minutes (P5) | seeded simulation with long runs of errors | An incomplete sweep is repeated, at growing intervals |
| An orderly restart killed the host's exports if another host took its slot in the meantime: the daemon concluded that it had been taken over | final independent check | An export records that it was set down in order, and then checks only that nobody else wrote |
| Overlapping first writes took two round trips: each waited for later writes' journal records | benchmark | A write waits only for the records before it (second-round-trip.md) |
| A host with 125 exports used over 1% of a core when idle, waking for each export's timer | benchmark | The exports share a tick |
| After a fence with writes unflushed, the daemon doubted the array's cache for good, so a later crash killed healthy exports | final independent check | A rejoin ends the old device's doubt |
| A release that won unseen as "stay a reader", and was tried again after the last reader had gone, left its mark and kept writers out (P4) | suspected in the review, shown by a scenario | Every way of giving a lease up goes through `Lease::withdraw`, which clears all that is not kept |
| One failed read ended a create's wait for the directory's remover, so a file could be made in a directory that was then removed (P10) | reading, while splitting `names` | The read's error fails the create |
| Timed fencing: a write that the array kept answering with BUSY, or one that was sent again late in an outage, landed after the takeover (P3) | second safety review | The device holds retries and resends while the heartbeat is overdue |
| Resets in a row, on an array that aborts in silence, evicted a healthy host (P8; seed 612078 at 520f965) | seeded simulation | Half of a peer's silence must not follow a reset |
| A joiner that waited two windows for a slot had its key swept (P8; seed 679753 at 520f965) | seeded simulation | A key's grace begins again whenever no slot is free, and a joiner takes a free slot at once |
| On the mount, a migration's target could be resumed after its resumed source had written and ended: old memory over a newer disk | review of the front ends | The root page names the tenure that last wrote, and a target is refused after a later one than it opened under (export-lease.md) |
| An export let a stale target in if the source had been migrated while paused, or if a second target or any other guest had written | review of the front ends | The same rule, and a note at every resumption |
| A guest that migrated while its daemon was dead, or away from a dead export, went on with requests repeated and lost | review of the front ends | The rings say whether they were stopped in order, and the target is refused if not |
| A lease won behind a miscompare, and followed by a failed read, stayed in that host's name (P4) | reading, while splitting `image` | A lease is in doubt from the moment that a claim is sent until one is seen to win |
| A guest that had switched its cache off lost acknowledged writes if a read failed just as it reconnected after a restart (P1) | review of the front ends | Only a new guest starts with the cache on |
| A guest that was waiting for an image could remove the holder's note that its cache was off | review of the front ends | Only the holder removes it |
| `atsfs cp` copied without its lock if taking it failed with EIO, and `--force` replaced the image of a guest that was running on the same host | review of the front ends | Both are refused |
| `atsfs unexport IMAGE --socket`, as libvirt's hook runs it, failed on a fenced host and left the export | review of the front ends | It finds the daemon from the part of the path that resolves |
| On a full volume, a release waited for a write, the write for a free, and the free for the release. Every host's first writes waited over a minute and got EAGAIN (P5, P7) | seeded simulation, once P5 had one deadline | The tidier works on while a release waits for a starved write |
| On a kernel device, a deferred error failed only the command that carried it, so a later fsync vouched for the write that it was about (P1) | second safety review | It counts as a lost path, as over iSCSI, and unflushed writes are sent again |
| A repair left its name to an image whose map block had been zeroed, with holes in place of its data | second safety review | A map with fewer blocks than its root counts is set aside |
| A repair leaked the map blocks of an emptied file that had lost its inode | second safety review | Such a file is kept in lost+found |
| Two read errors and then one flipped bit passed for a damaged record, so a host stopped trying to unlock a name, and kept it locked for life | seeded simulation with long runs of errors, once P5 had one deadline | A record is damaged only if all three reads say so |
| A write that waited for a dead host's space held its range, so a discard or a read of that place on a healthy host waited too, for up to 157 s (P9, P7) | third independent check | The wait for a block holds no range; the pieces that found none are written afterwards |
| If the array lost its cache after a restarted daemon had registered and before its first flush, an export's next flush vouched for lost writes (P1) | review of the front ends | A power-on notice, or a failed flush, counts until the first good flush (lost-cache.md) |
| A start that never reached the array made the next daemon doubt the cache, and kill healthy exports | independent check | The doubt lasts only while a command that could hear the notice is unanswered |
| A host that unmounted before it had repeated an incomplete sweep told nobody, so an orphan waited ten minutes (P5) | seeded simulation with long runs of errors | Its slot then asks for a sweep |
| A handoff waited for a write that waited for space, and reads waited behind the handoff (P9) | seeded simulation, 1 seed in 1.3 million | A release waits for changes first, and only then stops reads |
| A read that had waited for its host's heartbeat then queued behind such a release (P9) | review of the fix above | It goes back to the fast path |
| `check` of a volume in use once reported a bad name: its two looks met different files under one busy name, and the sums of their versions can be equal | third independent check, once in an hour; the cause by reading | Versions along a chain of records are mixed, not added |
| `check` of a volume in use could confirm one complaint about a file with another: a directory not yet read at the first look, a rename at the second | review | Two findings must also have the same wording |
| `check` of a volume in use never reported a name that led to the wrong file, if its directory was busy | review | The evidence is the entry and the file, not the bucket's version |
| Zeros over both copies of a root page passed for an empty file: a guest read zeros, and a repair freed its blocks and left its name | safety review | The lease records that a root exists ([wiped-root.md](../wiped-root.md)) |
| A repair gave a file with no lease and no root page the journal records of the index's previous file | safety review | The previous file's root page shows which tenures were its |
| A third host took an image after `atsfs handoff` had succeeded, if the source was taken over or had rejoined (P4) | third independent check, twice in four hours | The name outlives the source, and only the last holder can hand off ([handoff-and-takeover.md](../handoff-and-takeover.md)) |
| An export died if its daemon was killed while resending after a reset or a lost connection, or while joining, or if the cache was lost after an earlier restart had flushed its writes | third independent check (C), and reading | Only what the next daemon cannot learn for itself is a doubt (lost-cache.md, export-lease.md) |
| A login that met BUSY, or hung and was probed, could use up the power-on notice unseen, so a restarted export could vouch for lost writes (P1) | reading, for the fix above | A login asks until it has an answer, and the probe counts as asking |
| A guest that waited for an image on a fenced host was shown as refused | third independent check | It is dead |
| `format --force` missed a host that mounted just before the superblock was wiped, and any host if that was zeros already | safety review | It fences again after the wipe, and finds the slots without a superblock |
| With timed fencing, a host outlived a format by writing its wiped slot again | the test of the fix above | It first checks that the superblock is still its volume's, and format waits out its writes |
| With timed fencing, a recoverer wrote a slot or an event after its own takeover (P3) | seeded simulation with timed fencing | A takeover's commands are held with the rest |
| With timed fencing, a joiner that had been taken over unawares took its slot again (P3) | seeded simulation with timed fencing | It recognises its own key |
| With timed fencing, four dead rescue slots cost a mount four waits | seeded simulation with timed fencing | They are taken over together |
| Unlocks could split one byte lock into any number | review of the front ends | ENOLCK at the limit |
| An export let in a stale target that had no rings yet, or whose source had handed over to a second, or could not leave its note | third independent check; review | Every guest is checked, rings carry the stamp of their stop, and a new tenure stands in for the note ([export-lease.md](../export-lease.md)) |
| With timed fencing, a read that was sent again after its host's takeover returned another file's bytes (P6) | seeded simulation with timed fencing | Its result waits for a heartbeat |
| A handoff could name a host in a rescue slot, and lapsed when that host got a slot of its own (P4) | seeded simulation with timed fencing | It is refused until the host is mounted |
| With every host slot dead and every rescue slot under a dead recoverer, nobody could mount until a repair | seeded simulation with timed fencing, 1 seed in 30,000 | A joiner with no slot replaces the recoverer of a rescue slot |
| With timed fencing, a late read that failed had already put another file's bytes into the guest's memory (P6) | review | It is read aside, and copied after the heartbeat |
| A read under a reader's lease that came during a handoff's release queued behind a write, which waited 2 s to be refused (P9) | seeded simulation, 2 seeds in 180,000 | It waits for the release alone |
| A fenced host tried to rejoin only every 5 s, and slept through 3 s between two outages of the array | fourth independent check | It tries every second |
| Twenty small trims a second put off all of a file's frees for ever, and a peer got EAGAIN (P7) | outside review | Later trims put a turn off by one heartbeat at most |
| So did opening, trimming and closing a file twenty times a second: every release cut the tidier's turn short (P7) | the scenario written for the row above | After three such turns, a release waits for one batch |
| `sendfile`, `splice` and private mappings answered from the kernel's page cache, after a peer's write, a delete or a fence (P3, P10) | outside review | Reads into the page cache are refused ([page-cache.md](../page-cache.md)) |
| A large asynchronous append was shuffled, `RWF_APPEND` overwrote a peer's data, and `RWF_NOAPPEND` appended | outside review | One rule for a write's place ([appends.md](../appends.md)) |
| After a failed asynchronous write, the kernel truncated the file to the size that it remembered, and cut off what a peer had synced (P1) | reading the kernel for the row above | That truncate is refused |
| `copy_file_range` could copy more than its answer can count, and neither it nor fallocate or truncate flushed for `O_SYNC` | outside review | 2 GiB in a call; every change through such a descriptor flushes |
| `atsfs cp` made a torn copy beside a writer that took no lock, and exited 0 | outside review | A read lease of the kernel's, or a second reading ([consistent-copies.md](../consistent-copies.md)) |
| Two live hosts shared a name, if one mounted while the other stalled for 6 s, or both joined at once (P4) | outside review | A slot asks for its name before it takes it ([host-names.md](../host-names.md)) |
| Two hosts both got an exclusive `fcntl` or `flock` lock, and SQLite lost commits | outside review | [A lock record](../locks.md) for each file |
| For up to a heartbeat after a takeover, a lock was still refused for the dead host's place in line | seeded simulation, 13 seeds in 1,600, before it was released | The slot of whoever stands in the way is read again |
| An UNMAP that the array ignored left a deleted file's data in new blocks (P6) | outside review | Zeroing is by WRITE SAME or writes |
| For up to a second after a thin array had room again, overwrites still got ENOSPC (P7) | outside review, seen once | The journal's refusal binds only those who were waiting when it was earned |
| After an iSCSI Target Failure or an underflow, a read returned another file's bytes, a synced write was lost, and two hosts held one lease (P1, P4, P6) | outside review | One judge of a command's end, and [an initiator of our own](../own-initiator.md) |
| A login that was led to another portal group passed for the end of the old session (P1, with timed fencing) | reading RFC 7143 for the row above | The first login's group is binding |
| On an array that answers a login before the old session has drained, a resent write was undone by its first copy, and a restarted daemon replayed its predecessor too early (P1, P3) | outside trial on SCST | A read is the proof ([proof-of-a-dead-session.md](../proof-of-a-dead-session.md)) |
| A key that was listed but not yet handed to the new session fenced a healthy host, and a registration that changed nothing was believed (P8) | outside trial on SCST | READ KEYS decides, and each registration is confirmed |
| A path that never had a key made every takeover of its host reset the LUN | outside trial on SCST | The slot names the paths ([named-paths.md](../named-paths.md)) |
| A preemption that does not drain was recognised only by LIO's name (P3) | outside trial | A reset unless draining was shown ([shown-to-drain.md](../shown-to-drain.md)) |
| A slow reset that was announced as 29/00 never ended, and did not count as explaining a peer's silence (P5, P8) | going through SAM | Any 29/xx but a lost nexus is a reset |
| A harmless notice that displaced the news of a silent abort, or a conflict in its place, left commands waiting for two minutes | going through SAM | Either makes a path with an overdue command log in again |
| A joiner logged in for ever on an array that reports conflicts ahead of notices | simulation, seed 15 with that habit | Notices are fetched with PERSISTENT RESERVE IN |
| A reply to READ RESERVATION that was cut short passed for a foreign reservation, and fenced the host (P8) | going through SPC | It is asked for again |
| Two ports that list a LUN's names in different orders were taken for two LUNs | going through SPC | The names are compared as a set |
| An asynchronous read never saw what a peer had appended to an open file, even under a lock | attacking the mount | The daemon raises the kernel's size ([page-cache.md](../page-cache.md)) |
| An array that gives no notice lost its cache while the daemon was down, and a guest's flush vouched for a lost write (P1) | outside review | The next daemon sends the unflushed writes again ([lost-cache.md](../lost-cache.md)) |
| A restarted export attached itself to an older clone of the LUN, and its guest went on there (P1) | outside review | A slot that has gone back begins a new history |
| A running host that reconnected to an older clone rewrote its slot there, and went on (P1) | reading for the row above | Each new session and each heartbeat checks the slot's version |
| Between our own reset of the LUN and its reply, a flush could succeed with nothing sent again | reading for the rows above | A reset's notice counts as a lost cache at once |
| A write that met SPACE ALLOCATION IN PROGRESS for more than 5 s failed with EIO (P8) | reading SBC | It is a stall |
| A warning with NO SENSE, or NOT READY without a code, failed its request (P8) | reading SPC | The first is repeated, and the second waited out |
| A LUN that was not ready at the first login failed the mount at once | a test that puts NOT READY on each command in turn | It gets the ten seconds of any slow path |
| A transfer limit that was not stated, or that fell while mounted, failed large requests, and a resend fenced the host | reading SBC | A rejected command is halved |
| A write cache that was switched on without a notice to us was never flushed (P1) | reading SBC | The mode is asked for once a second |
| Paths to one LUN were refused if its name lay past byte 252 of a page that names the port first | reading SPC | The whole page is read |
| Zeros over one map block read as up to 125 GiB of holes, and `atsfs cp` made an empty backup | outside review | The copies lie in two blocks, and the root says which leaves exist |
| A file with a lost root page had size 0 for `stat` and `atsfs ls` | outside review | Both fail; a lookup does not, so it can be deleted |
| Zeros over the file table, a name bucket or an xattr record made files and attributes vanish with no error, and gave an index to two files | zeroing each MiB in turn | Every place of those tables holds a record |
| A listing left out a file whose inode was damaged | zeroing each MiB in turn | It is listed under a name whose `stat` fails |
| `stat` gave an old size for good if the file's writer had died and its slot was damaged | zeroing each MiB in turn | It fails |
| `check` did not report a root page with one copy wiped, and an interrupted repair could vouch for a root that it had written only once | a test for the first, which showed the second | It is a `degraded_mirror`; the repair writes both |
| Four journal records and all their copies shared a physical sector, so garbage under one write lost synced ones, and a lost MiB passed for the journal's end (P1) | outside review | Whole pages, with copies a MiB apart ([journal-pages.md](../journal-pages.md)) |
| An fsync did not move the journal's durable mark, so synced pages that were lost in both copies passed for its end | the test for the row above | It does |
| `check` was content with a journal whose end the array could not read, though no takeover could finish | reading, for the same | It is `damaged_journal` |
| A repair wrote single records by plain writes, and a torn one ruined their neighbours | reading, then a test with wide garbage | It uses compare-and-write |
| The superblock and its copy shared the first MiB, and a mount advised formatting when that was lost | reading, for the same | The copy is in the second |
| A daemon or a repair erased fields that it did not know, and took an unknown journal record for the end | outside review | Feature flags, and both are errors ([format-changes.md](../format-changes.md)) |
| Asking for the cache mode put the LUN's size back to what it was before it grew | review of that change, the same day | The size is kept with the other traits |
| An evicted host that was also cut off answered zeros from memory, 6.9 s after a peer had written and closed (P10) | outside review | [Memory is believed for a heartbeat and a half](../memory-and-takeover.md), and a takeover outwaits that |
| One stuck write at a recoverer whose heartbeat was healthy held a takeover for 138 s (P5) | outside review | [It recalls its commands and yields](../stuck-recoverer.md), or else is fenced |
| A LUN reset that was never answered held up every later one of that host, for ever (P5) | seeded simulation, once it left a command stuck: 1 seed in 4,000 | A later reset ends the session of one that has been out for 20 s |
| Three mutations were red on another promise than their guard's, so nothing showed that P4's checker could catch two writers | naming the promise of each | A scenario for two writers; a close that is lost is reported as P10 |
| An unmount waited for a preemption that its host had already given up on, and the only host then recovered nobody (P5) | seeded simulation, 1 seed in 6,500, before it was released | Only the end of the session waits for it |
| A successor whose resend half failed, and whose replay was then recalled, yielded with unflushed writes that it could send again over a new owner's (P2) | reading the two new mechanisms together | What was sent is flushed after a failure too |
| A path whose key was confirmed and whose first read was refused all the same, as LIO can do, logged in for ever | `test_a_lun_that_shuts_us_out_is_not_called_blank`, after that read was added | The registration fails, and says why |
| A `stat` beside a failed asynchronous write let the kernel cut off what a peer had written and closed (P10) | review | A truncate is judged as it arrives ([appends.md](../appends.md)) |
| A large asynchronous append overwrote its own first piece, if its second began at an old size of the file | review | The true end counts writes that are under way |
| `RWF_NOAPPEND` by AIO or io_uring at the old size appended, and a 32-bit program's write there was refused | review | AIO's flags and 32-bit calls are read; io_uring is refused |
| A daemon that was killed during a notice of a new size could not end | review | A child process sends the notice ([page-cache.md](../page-cache.md)) |
| An asynchronous read at the end of a file returned 0 after a fence or a delete | review | The kernel's size is raised, so that the read reaches the daemon |
| A lingering socket, a killed QEMU's memory or a full pipe on stderr stopped the heartbeat (P12) | outside review | They go to threads that nobody waits for ([local-trouble.md](../local-trouble.md)) |
| A second mount under another spelling of the URL fenced the first, and a new list of paths lost every export | outside review | The run directory is named after the LUN's identity |
| With timed fencing, an old daemon that had read the superblock before an upgrade mounted the converted volume | review; shown with the real old program | The conversion gives the slots a new magic |
| One bad read of a region during an upgrade left its free blocks trusted to be zeros (P6); a run of them left new map blocks marked free (P2) | review | A record is damaged only if it reads the same twice |
| One unreadable sector left a volume half converted, which neither program could repair | review | The last step passes over it |
| An upgrade made an unused place of a wiped lease and inode, and the next new file took it | review | They stay damage if the root page shows data |
| A wiped root page gave size 0 between a new file's first close and its release | review | The close records that there is a root page |
| A repair gave a file with no lease and no root page its predecessor's records, under its own name | review | Such a file is set aside |
| A format for timed fencing did not wait for the writes of a volume whose superblocks and slots were wiped | review | It always waits, unless given `--new-lun` |
| A resend that a full thin array refused fenced the host | review | It waits for room |
| An exclusive lock of a whole image was granted while a guest ran on another host, and the other way round | review | Each reads the other's record ([locks.md](../locks.md)) |
| A crash, restart or upgrade of the daemon ended every guest on the mount | the review of platforms | A keeper holds the mount, and the next daemon goes on from a shared table |
| A file that was open while another was renamed onto its name was freed under its reader, if the daemon died between the rename's commit and its unlock | `test_a_change_is_made_once_wherever_its_daemon_dies`, before it was released | Adoption finishes the rename first |
| QEMU reads an image before it locks it, so a guest that was started elsewhere waited for the stale window and not the grace | a real guest, with the two deadlines | A silent writer holds up only reads of what it has changed |
| QEMU keeps the size that it saw before its lock took the writer over, so a qcow2 guest read zeros in place of fsynced data (P1) | the same test | A file that is open here has the size in its writer's journal |
| A heartbeat that the array took and then failed waited for a flush, the flush for a resend, and the resend for that heartbeat to name the only path left. A healthy host stopped (P8) | reading the naming of paths beside the read-back of claims | A heartbeat never waits for a flush |
| A cache that was only supposed, and that a later login called off, left its writes in the log for good. Every reconnect sent them again, over whatever was there (P1, P2) | reading | A cache stays supposed once a write has been logged |
| The thread that sends size notices kept the daemon's first stdout, so a caller that read `mount --background` to its end could wait for ever | `test_in_the_background_the_keeper_starts_the_upgraded_daemon`, before it was released | It holds only /dev/fuse |
| Between the recovery of its predecessor and taking its leases again, a restarted daemon could lose a running guest's image to a peer | a peer that asks all the while | The claims are adopted before they are void |
| A restart took the lease of a handle that had only written as if QEMU had locked it, so other hosts were refused locks that nobody held | reading | It is taken back as a change would take it |
| A descriptor whose file a peer had deleted gave `EIO` after a restart, in place of `ESTALE` | the independent check on real processes | It stays stale |
| An array that was full for a second, just as an export claimed its image or handed it over, cost that guest its disk for good | the histories' errands | Both wait for room as a write does, and outlast failed commands |
| A guest that reconnected to the same daemon waited for the end of that very life | the test of hostile guests | A handle waits only for an earlier life ([resume.md](../resume.md)) |
| A mount waited two minutes if a takeover silently aborted its first command and the array answered its probes with conflicts | the simulation, seed 1000002021 | A path with no key yet gives such a command 15 s |
| A rename whose compare-and-write had lost to another request of the same daemon, such as a create in the directory being renamed, counted as made after a kill. It returned success and renamed nothing | reading | The note has the checksum of the very record that was sent |
| A restarted daemon repeated a `truncate()` or an `O_TRUNC` although its lease had lapsed, even after a takeover, and cut off what a peer had written since | reading | Both go through a kept opening, which keeps its lease or fails |
| A resume freed the old incarnation under a process that was waiting for a lock, and the daemon crashed | reading | The waiter keeps it alive |
| A kill between the two steps that recorded a refused truncate made the next daemon trust the kernel's old size, and cut off a peer's data | reading | It is one step |
| A resume that came while an export's guest was reconnecting had its handle replaced by one with no lease. The guest ran on, and another host could lock its image | reading | The resumed handle stays |
| A lock of a whole image was no need for a dead guest's host, nor a guest for a dead locker's, so each was refused until the stale window | reading | Both state their need, and wait for the takeover |
| A guest that read holes on many queues kept the thread, and a neighbour's read took up to 7.4 s | outside review | A guest has one ration for each turn of the loop, and a long read of holes yields between blocks |
| A restarted daemon repeated a `chmod`, `chown` or `utimes` over a peer's later one, with or without a takeover | reading | They commit under a note, like names |
| After a takeover, a restarted daemon still made the changes that its predecessor had begun (P3) | reading | A request's note has its lineage, and it fails in any other |
| A read or an open on the host whose release of that file had failed tried the release again, and so got `ENOSPC` from a full array | the histories, seed 76267 | Everything is checkpointed by then, so it reads through a view |
| A dead host's deleted but open file kept others at `ENOSPC`, for blocks or for the file table, until the stale window | a review | Whoever is short needs every host that is past its grace ([two-deadlines.md](../two-deadlines.md)) |
| A plain read that waited for a silent writer held up QEMU's first read on that host, and so the takeover, until the stale window | reading | It waits in a line of its own |
| Each stall of an observer restarted its count of a dead host's silence, so repeated stalls put off P5 for ever | reading | The window only pauses, and new graces are bounded |
| An export's owner who sent a file of a hung FUSE mount kept the daemon from ever exiting, so its next restart ended every guest (P12) | reading | The fd proxy, a process of its own, looks at descriptors before the daemon takes them (local-trouble.md) |
| After a failed flush, a guest was resumed because its writes read back, or went on because none had been saved, as the array's cache was new (P1) | reading, then scenarios | The failure is noted beside the saved writes. Only sending them all again makes up for it |
| A reader that got its lease as its host unmounted was later refused, as if the file had been written since | seeded simulation | Its token sees the file while the lease is held |
| An exported migration source that had handed over was refused after its host's takeover, although nobody had written | reading | It needs only the same LUN, and no write since |
| When needrestart restarted the unit together with iscsid or multipathd, the daemon stayed down until they were back, and after 20 s every guest ended | reading, then a real systemd | The unit is ordered after targets, not those services (keeper.md) |
| `setxattr` and `removexattr` failed with `EIO` across a restart, if a peer changed the same sector meanwhile | the history checker | Records keep receipts for their earlier versions |
| A `chmod` or `setxattr` whose reply was lost with its path was repeated over a peer's later one | the test for receipts | The receipts show that it had won |
| With every host slot taken, a restart adopted nothing, and its guests got errors | reading | The claims pass through the rescue slot, and the successor keeps its predecessor's slot |
| A read failed with `EIO` while a restarting host had the file's lease in a rescue slot (P8) | seeded simulation | Such a writer has nothing unpublished |
| A guest on an export was refused at its target if its daemon crashed just before the switchover, and hung at the second restart if the first came while its disk was not running | the campaign of 200 kills | The keeper holds the connection, so QEMU sees no disconnection (kept-exports.md) |
| A ring that was stopped soon after a restart was reported as stopped, with the last daemon's requests still unanswered | reading | A stop first runs those requests (`repeats_come_before_a_stop`) |
| `atsfs export` failed if the daemon was restarting, and so did the migration that needed it | reading | It asks the next daemon |
| Asynchronous reads, writes and copies on the mount took memory without bound: 5.4 GiB for a user who could only read | outside review | [Each has a bound](../request-memory.md), and a read has no buffer while it waits |
| Every open directory kept a whole listing | outside review | Listings share 2 MiB, and one that was dropped is made again |
| 4,096 requests that waited for space or a peer stopped every image on the mount | outside review | The kernel's limit follows what the daemon holds, and a flooder's excess is refused |
| An orphan was never freed if its host was taken over while its lease was in a rescue slot (P5) | seeded simulation | The takeover of a rescue slot asks for a sweep too |
| A daemon that died between its farewell and leaving its slot, and whose successor died too, lost its lineage | killing a restart at every step | The will names the successor before the farewell is overwritten |
| A restart that kept its slot stayed a reader of a file whose writer lease it had failed to pass | seeded simulation | It gives up both |
| A refused resume blamed "a host that is no longer mounted" for a rival that had joined since the last heartbeat | histories | The slots are read before the rival is named |
| Guests that together had 136 MiB of writes waiting for space or a peer stopped the whole mount | reading | [Those requests are set aside](../request-memory.md#writes), in a further GiB |
| When a login told the core of a new write cache, workers went on writing until that path was up. Its arrival then sent the core's logged writes again, over their later ones (P1) | reading, then a scenario | The first logged write ends the workers' writes (`logged_write_ends_workers_writes`) |
| While a reset's notice was on its way from a worker to the core, the worker believed the replies behind it, and could read what a lost cache had left (P1) | reading, then a scenario | The worker's own count of notices ends its loan (`notice_ends_the_loan`) |
| Shortcuts were recalled in the order of their users' addresses, so a seed might not replay | reading | In the order of their making |
| A daemon that died between accepting an export's connection and storing it made the last close, and a hung mount's file in it kept the daemon from exiting (P12) | known, then shown with strace | [The fd proxy accepts](../local-trouble.md), and holds the connection until it is stored |
| An inherited listener whose name had been removed was closed without being emptied. A hung mount's file in it kept the old keeper, and with it every guest's memory (P12) | review | It is hung up like any other |
| Whoever listened at the path of a new export could send descriptors to the daemon's probe, which its own thread closed (P12) | review | The probe cannot receive |
| Two hosts that raced to create an extended attribute with one value, or to remove one, both succeeded | reading | Only a receipt shows who won. Without one the answer is `EIO` |
| An append by io_uring that raced with a `stat` overwrote what a peer had appended | a review, then a test that holds the append in a page fault | An old size is dropped only on proof (appends.md) |
| A holder of QEMU's lock got `EBUSY` for a write by io_uring at an old size, unless it had called `fstat` | the tests for the last | That lock says that it does not append |
| On LIO's user backstore, a path that logged in under load was refused as leading to another LUN: guests' data after the end of the page of names was read as more names | workers on LIO | A page ends at its own length |
| A slow `stat` gave the kernel a size that a peer had since undone, and an append by io_uring went there | reading | Under a lease an answer takes its size as it is sent |
| On an array with a cache, each login of a worker had every unflushed write and zeroing sent again, while all I/O waited: 2.2 s with no fault (P9) | seeded simulation | One of the core's sessions is asked whether the cache was lost (`workers_login_disturbs_nothing`) |
| A worker's write that met a newly enabled cache was finished by the core with no flush, though its guest sends none | reading | The core flushes it |
| An AIO write at a file's old size was judged by what its caller did next: a plain one could go to the end, and an append over a peer's data | reading, then a test | A call is believed only if its caller had to wait; otherwise `EBUSY`, once ([appends.md](../appends.md)) |
| A guest that saw no write cache got no flushes after a restart or a migration, if its note was missing: an earlier holder had removed it, or the guest had switched while it awaited a resume (P1) | reading | The export's record keeps the mode, and a hand-over writes a missing note |
| On an array with a cache, giving back an idle worker's session had every unflushed write sent again, while all I/O waited (P9) | reading | The session is asked for notices first (`workers_logout_disturbs_nothing`) |
| A worker's write could land and then get `EBUSY`, if a handoff came meanwhile and the write was `O_DSYNC` or the core could not finish it | reading | A write that has been sent never goes to the Handle (`failed_rewrite_is_final`) |
| A guest that writes through was refused its resume for a lost discard that had never been answered | the history checker | The export records that its answers are flushed, and makes such a change again |
| `rmdir` failed with `EBUSY` while another host had died in its own `rmdir` of that directory | histories | It waits for that host, as a new name does |
| A guest's start on an export took several times as long, and a failover of eight hosts missed its 3 s | benchmark | The fd proxy and each `BackgroundCloser` reuse their threads, and the daemon waits for the fd proxy instead of polling ([failover-time.md](../failover-time.md)) |
| A guest with 256 large writes that waited for space got `EAGAIN`, and so did four capped guests | a directed attack | One bound, a sixteenth of memory; a cap delays the answer and holds no data ([request-memory.md](../request-memory.md#the-first-bounds-failed-guests)) |
| The checker reported P4 for a lease that a restart had adopted and then rightly handed off. It looked 23 s late, behind a paused worker | seeded simulation | The checker was wrong. It counts other holders only up to the heir's own handoff |
| Flushes of 60 s during a replay got the healthy recoverer fenced (P8) | a directed attack | Peers no longer fence a stuck recoverer, and a flush is never recalled ([stuck-recoverer.md](../stuck-recoverer.md)) |
| A stalled host was taken over for an fallocate that could not fit, or for a lease or lock that a live host refused too (P8) | a directed attack, then reading | None is a need ([two-deadlines.md](../two-deadlines.md)) |
| With a QEMU that takes no locks, a migration's target read zeros for a flushed write, and its first write got `EBUSY` (P4) | a directed attack | Such a reader follows the writer's journal, and a named successor asks for the image ([migration-without-locks.md](../migration-without-locks.md)) |
| A stalled host was taken over for a `qemu-img info` (P8) | a directed attack | A reader lease is no need |
| A refused guest wrote over the newer disk after QEMU had opened its image again, or had migrated; another was resumed under an overlay, or without a disk that it had lost (P4) | a directed attack | [The verdict binds the guest](../binding-the-guest.md) |
| Two hosts were granted a shared and an exclusive lock of byte 100, and an unlock that the array refused returned 0 | a directed attack | A lease stands for all of QEMU's bytes, and both calls fail ([locks.md](../locks.md)) |
| `status` said "ok" while every guest on the host waited for a resume | a directed attack | It is critical, and names the processes |
| On a slow shared link, heartbeats waited behind guests' data, and healthy hosts were taken over (P12) | a directed attack | [One window for each path](../window.md) (`path_has_a_window`) |
| A host kept a connection that carried no replies until it was taken over | a directed attack | It is pinged, and replaced (`stuck_connection_is_replaced`) |
| A guest's page that was swapped out stopped the heartbeat (P12) | known, then shown with userfaultfd | [Only workers touch such memory](../swapped-guests.md) (`core_touches_nothing_swappable`) |
| Workers' sessions that came and went deadlocked SCST, and took the places of hosts that were cut off | a real target, a directed attack | A fixed number of sessions ([fixed-sessions.md](../fixed-sessions.md)) |
| A list of keys that arrived late made a lone host fence itself | a directed attack | A list says nothing of a path that has registered since it was asked for |
| Keys of hosts and commands that had left filled the array's table | recorded histories, seed 72011 | A leaver keeps one key, and removes earlier leavers' ([fixed-sessions.md](../fixed-sessions.md#leaving)) |
| Any user could make the daemon unkillable, by having it read memory that never came | a directed attack | Nobody reads a caller's system call or memory ([appends.md](../appends.md)) |
| QEMU with `-initrd` and git died of `SIGBUS`, and nginx served an empty ISO | a directed attack | Reads into the page cache are served, and their pages dropped soon after ([page-cache.md](../page-cache.md)) |
| With no verdict on draining, one reset led to others without end, as hosts preempted sessions that were only queueing for a login (P9) | 48 real hosts | Only a failed path is preempted ([reset-storm.md](../reset-storm.md)) |
| A descriptor that was opened just after another host had cut the file got `EBUSY`, as if it had been open during the cut | histories | A truncate that shrinks a file publishes it |
| A guest with no locks that was restarted within the grace booted, and got I/O errors | review | Its first write waits for a silent holder's takeover ([reader-lag.md](../reader-lag.md)) |
| A read with no lease chased the end of a busy writer's journal for hundreds of round trips | review | It reads each copy of a stretch once |
| While a name stood, a `cp` on that host emptied the disk of a running guest with no locks (P4) | review | Only a descriptor that is already open for writing asks |
| A worker's slow commands could fill the command window of the session that it shared with the heartbeat (P12) | review, then a test on a real socket | The last two places are kept for urgent commands, and the read of the slots is one (`session_keeps_room_for_heartbeats`) |
| A cache that was switched on while a path came up was missed for up to a second, since a later command swallowed the notice (P1, P4) | seeded simulation | The mode is read last (`cache_mode_is_read_last`) |
| One BUSY left an idle host's window at one command for good, so its next burst began one command at a time | review, then a unit test | A refusal is forgotten after 5 s ([window.md](../window.md)) |
| After any notice, a stuck worker's old command ended its session again each second | review, then a scenario | Commands from before a login do not count against it |
| With a fixed initiator name, each `status` tried every host's key before it replaced the one that the last had left | review | Leavers' keys are tried first |
| With no verdict on draining, a port that failed for all hosts was given up by one host at a time, over minutes, since each one's reset voided the others' evidence (P9) | review, then a scenario | News of a reset counts as a session that works ([reset-storm.md](../reset-storm.md)) |
| Seed 500001157 had a guest refused for nothing. The fault was the simulation's: after a guest's first waking, a checker's callback replaced the one that saves its token | simulation | One callback does both (`a_guest_that_was_resumed_twice_outlives_a_restart`) |
| Four pairs of types had one name each. Without optimisation the two `Sharing`s emitted one constructor, for objects of 8 and 32 bytes | review | Other names, and `test_type_names.py` |
| A recoverer that a history had stalled was never fenced. The fault was the test's: the host dropped a session with an overdue command, and its new one escaped the stall, so it finished its takeover | histories | The stall holds new sessions too, until the recoverer has been fenced |
| On an array that admits by name and only `NAME`, a command on a fenced host let that host's late writes in (P3) | its author | A writer tests its commands' name as it joins (`writer_tests_its_commands_name`) |
| On such an array, the holder of the reservation could not mount if one extra session's name was not admitted | its author | No session borrows `NAME` where `NAME:observer` is admitted |
| With shared registrations, a takeover between a late path's READ KEYS and its probe made it look apart, and its REGISTER let the fenced host's writes in (P3) | review, then a unit test | The keys are read again after the probe (`shared_key_is_looked_for_again`) |
| With shared registrations, a new path in a reused place passed for known to be apart, and let a sibling's lost write land after its retry | review, then a unit test | That is forgotten with the old path (`new_path_may_share_any_key`) |
| A host that had mounted with one path never compared it with those that came later, so it avoided no slow one | review, then a unit test | It counts the most that it has had |
| A real GlusterFS mount was taken for a volume, so libvirt's hook, now on every host, failed the migrations of its guests | review, then a test | A volume's source is a device's URL |
| The leader of a shared reset spent its 16 tries to tell of the end within milliseconds. On a full array the others then waited 5 s, and reset again | review, then a unit test | It pauses between tries |
| With 64 callers waiting for a lock on a file export, `flock` and `lockf` could not unlock: they ask to wait, and got `ENOLCK` | review, then a test | An unlock is no wait |
| 120 file exports with one large write each, waiting for space or a resume, stopped every other export on their thread (P9) | review, then a test | The thread's table sets them aside, since their lanes bound them |
| A late notice of one image's size reached the next export to have its connection's number, whose file then had the wrong size | review, then a test | Numbers are given out in turn |
| If the array rejected WRITE SAME or its unmap bit in the middle of a lap, the filler wrote the rest of the reserve as real zeros, up to 512 GiB | review | It stops as soon as the target is nothing (`the_filler_stops_once_zeros_turn_out_to_cost`) |
| The filler judged the array by the last heartbeat that had ended, so it pressed on while one hung | review | An overdue heartbeat stops it |
| A recoverer's write that was stuck beside a stuck flush got 30 s more when the flush was given up (P5) | review, by restoring a scenario's deadline | Its time runs on (`given_up_flush_is_no_progress`) |
| On LIO, a recoverer that preempted the reservation's holder while it had a command of its own there hung its session, and the next takeover hung the array | The LIO cluster test, on a busy machine | A preemption waits for quiet there ([linux-lio.md](../linux-lio.md)) |
| A qcow2 guest with `aio=native` that was resumed after a fence got I/O errors for good, since the fence had undone its image's last growth | review, then real QEMU | QEMU's whole sectors are never asked for again ([appends.md](../appends.md)) |
| The target of a migration with locks, started while the source's host was silent or fenced, cost the guest its resume | review, then real QEMU | A QEMU that has nothing open for writing is no overlay ([binding-the-guest.md](../binding-the-guest.md)) |
| Where a security policy forbade a ring's commands but not SG_IO, each read or write lost its path, so the host could not mount | review, then a unit test | Threads take over, as on an old kernel |
| Workers went on using a session whose preemption waited for quiet, so on LIO a busy host's never was | review, then a unit test | Its loan is recalled meanwhile |
| `check` of a volume in use said that a file had a writer and a reader, while a host that restarted from a rescue slot passed both to its next life | seed 179 with `--check-in-use` | A false alarm: a rescue slot writes no file, so its own next life is no rival |

## The evidence for the promises

| Layer | What runs | In CI | Once, on atsfs 0.1 (83db35a) |
|---|---|---|---|
| [Models](../../spec/README.md) | Spin models of the protocol, exhaustively | up to 9.5 million states each | |
| [Simulation](../../docs/testing.md) | the shipping core, 2 to 48 hosts, every fault, one checker for each promise | thousands of seeds, and directed scenarios | 1,000,000 new seeds, 17,688 cluster-hours and 1.8 million takeovers, none red. The 200,000 just before had two red, since fixed ([journal](simulation.md#the-last-campaign)) |
| Crash points | a crash at each write of twelve operations, and again in its recovery | some 3,700 single and 9,200 double | |
| Mutations | each `guard()` of the core removed, and a check required to go red | all | |
| [Real processes](../../tests/history/README.md) | recorded clients and a checker, written without reading the implementation | short runs, and the 90 s stalls | three hours at 48 hosts, just before the last fixes: no wrong byte in 6.2 million reads under 9,809 faults. Two passed. One was red for a fenced host that was slow to rejoin, which is fixed; the same hour on the final code then had no report ([journal](final-check.md)). An [earlier check](third-check.md) had ten minutes on 48 machines |
| Real guests | QEMU and libvirt, under emulation | migrations, a failure at each step of one, and [the guide](../../docs/guide.md) on two whole hosts | 300 migrations |
| Fuzzers | records, replay, mount, `check`, vhost-user, the iSCSI initiator, the SAN | 20 s or so each | [22 minutes each](../../docs/testing.md), but for the initiator's and the SAN's |

The simulation and the history checker each judge P1 to P10 in every run. These aim at one:

| | Model | On real processes |
|---|---|---|
| P1 | `takeover`, `space` | `test_a_killed_hosts_data_images_and_space_are_taken_over`, `test_replay_of_a_dead_hosts_journal_spares_what_survivors_rewrote` |
| P2 | `space` | `test_40_of_48_hosts_grow_in_the_same_second`, `test_48_hosts_hold_6000_images_while_40_grow` |
| P3 | `takeover`, `paths` | `test_a_host_stalls_for_90_seconds_with_writes_queued`; `tests/storage/` on LIO and dm-multipath |
| P4 | `leases` | `tests/filesystem/test_leases.py`, `tests/guests/` |
| P5 | | `test_a_killed_hosts_data_images_and_space_are_taken_over` |
| P6 | `space` | `test_all_hosts_fill_a_volume_and_then_one_gets_it_all` |
| P7 | | `tests/filesystem/test_full_volume.py` |
| P8 | | `test_guests_outlive_90_seconds_of_silence_with_default_settings`, `test_all_hosts_stall_for_90_seconds`, `test_every_path_down_for_90_seconds_costs_only_time` |
| P9 | | `test_random_faults_under_load` |
| P10 | `names` | `tests/filesystem/test_leases.py` |
| P11 | `snapshot_cut`, `snapshot_request` | `test_snapshots_and_rollbacks_under_random_faults`, `tests/guests/test_snapshotted_guests.py` |

[safety-review.md](safety-review.md) has what a reading suspected but could not show.
