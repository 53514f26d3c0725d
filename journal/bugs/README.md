# Bugs

One file for each bug that was found in c8361e0 or later. [Earlier ones](../reviews/bugs.md) have a row each.
[The known issues](../../docs/known-issues.md) are those that are still open.

Each file begins with what was broken and whether it is fixed. Then come: **How it showed**, **Cause**, **Fix**,
**Test** (and how that fails without the fix), **Cost** (in speed, availability, format or protocol), and
**Attacks** (what somebody who did not write the fix tried against it).

Below, each is in one family, and the largest family comes first. The families are model-labelled, so single entries can be disputed.

## Stale guests and migration

- [A console log beside the disk failed a migration](console-log-fails-a-migration.md)
- [On a guest's own host, `cp` wiped its running disk](cp-wipes-a-running-disk.md)
- [After one ENOSPC, a guest with no locks kept its old ticket](undone-write-hides-a-cont.md)
- [The ticket of a guest with no locks outlasted its later writes (L660)](told-ticket-outlasted-writes.md)
- [A guest without libvirt was restored onto a changed base (L330)](bare-guest-on-a-changed-base.md)
- [`export --socket` took a qcow2 file](socket-serves-a-container.md)
- [Another writer on its host hid that a source went on](another-writer-hides-going-on.md)
- [A guest that booted beside a writer could write after it](boot-beside-a-writer.md)
- [`atsfs can-migrate` said yes on a fenced host](can-migrate-says-yes.md)
- [`atsfs resume` said "resumed" of a guest that closed a disk meanwhile](close-during-a-resume.md)
- [A socket's guest that went on while its host was fenced left its target free to write](cont-while-fenced.md)
- [The guide started a dead host's guest on an old disk](dead-hosts-guest-boots-an-old-disk.md)
- [A QEMU that has outlived its mount stops rightful migrations](dead-mounts-guest-stops-migrations.md)
- [A target with another executable, or with a passed descriptor, was not checked for a stale guest](disguised-target-skips-the-stale-check.md)
- [Two disks that a guest remembered passed for plugged in](disk-taken-for-plugged-in.md)
- [A stopped host's guest was migrated to a target that had started early](early-target-of-a-stopped-host.md)
- [On the mount, a target that found its image free is never refused](early-target-on-the-mount.md)
- [A socket's guest that had ended kept its image from migrating](ended-socket-guest-stops-migrations.md)
- [A failed `cont` lets a source overwrite its target on the same host](failed-cont-clears-a-local-source.md)
- [A fence cleared a left-over target](fence-clears-a-left-over.md)
- [A refused guest was migrated off its fenced host, and overwrote a newer disk](fenced-guest-migrates.md)
- [A fenced guest's locks kept its successor from migrating to that host](fenced-guests-locks-keep-its-successor-out.md)
- [A socket's guest that went on during a fence vouched for its left-over target](fenced-socket-publishes-an-old-link.md)
- [A source that was fenced at its unlock left its target without a ticket](fenced-source-publishes-no-link.md)
- [A restored guest's first overwrite left its backing file unlocked](first-overwrite-left-a-base-unlocked.md)
- [A guest whose file export was forced off could be migrated over a newer disk](forced-off-file-guest-migrates.md)
- [A QEMU that connects to a socket while its image cannot be read is never judged](guest-connects-in-an-outage.md)
- [A restart as a QEMU connected to a socket let it outlast a later guest](guest-saved-before-its-arrival.md)
- [The libvirt hook destroyed a healthy domain](hook-destroys-a-domain.md)
- [The libvirt hook refused `virsh migrate --offline`](hook-refuses-offline-migration.md)
- [libvirt's hook does not check a disk that came to the volume after its domain had started](hook-skips-a-disk-that-came-later.md)
- [A host that had come back from a crash failed restores at its next maintenance](host-never-struck-off.md)
- [The lease's last hold passed for a stopped guest's own](last-hold-passes-for-a-guests-own.md)
- [With no locks, the left-over target of a failed migration overwrote a newer disk](late-target-without-locks.md)
- [The old source of a migration within one host was continued, and migrated on](local-old-source-is-migrated-on.md)
- [With no locks, a source on its target's host could write again](local-source-without-locks.md)
- [One memory snapshot cost a later migration's target its disk](old-save-costs-a-target-its-disk.md)
- [A word from an earlier attempt cost a target its disk](outdated-word-hid-a-connection.md)
- [An overlay with no locks had its backing image changed beneath it](overlay-without-locks.md)
- [A paused guest on a socket escaped its fence by migrating](paused-guest-escapes-a-fence.md)
- [A restore, a repair, a rollback and an upgrade each forgot a stale guest](procedures-forget-a-stale-guest.md)
- [QEMU dropped a qcow2 disk when its host was fenced in a switchover](qcow2-dropped-at-a-fenced-switchover.md)
- [A QEMU that could only read a disk took it from its guest](reader-that-goes-on.md)
- [A refused removal holds up the file's writes](refused-removal-holds-up-writes.md)
- [An old source whose export is forced off can be migrated over a newer disk](released-guest-forced-off.md)
- [`rm` and `mv` forgot a stale guest](removal-forgets-a-stale-guest.md)
- [A renamed source read its target's blocks](renamed-source.md)
- [A reservation of space refuses a QEMU that has yet to run](reservation-refuses-a-new-guest.md)
- [A socket's guest that is resized while it is stopped in a migration is refused at both ends](resize-in-a-migration.md)
- [A restart admitted the target of a stale guest](restart-admits-a-stale-target.md)
- [A restart forgets a socket's guest that was forced off](restart-forgets-a-forced-off-guest.md)
- [A restart made the seek after a resize cancel a migration](restart-miscounts-a-seek.md)
- [A restart counted as a resume of a socket's guest](restart-taken-for-a-resume.md)
- [A guest is restored from a file over a disk that has changed](restored-over-a-changed-disk.md)
- [A guest with disks on two volumes was resumed on one](resumed-on-one-volume.md)
- [A guest with no locks was resumed over a write by another program on its host](resumed-over-a-local-write.md)
- [A guest was resumed over an image in which a repair had made holes](resumed-over-a-repaired-image.md)
- [A rollback passed for a takeover, and a guest was resumed over it](resumed-over-a-rollback.md)
- [A guest on a socket that was resumed during its migration was refused at the target](resumed-source-ruins-its-migration.md)
- [A failed migration could not be tried again beside its first target](retry-beside-a-left-over-target.md)
- [A saved guest cannot go on beside one that shares its unwritten disk](save-beside-a-guest-that-shares-the-disk.md)
- [A save outlived another's write on its host](save-beside-a-second-qemu.md)
- [A second device hid a guest that was forced off, and a refused one stopped it again](second-device-hides-a-forced-off-guest.md)
- [A second migration clears a stale guest](second-migration-clears-a-stale-guest.md)
- [A source that went on after a fence or a failed resize left its target free to write](seek-is-missed.md)
- [Two kinds of snapshot left the base of a guest with no locks open to writers](snapshot-leaves-the-base-unlocked.md)
- [A fence in a socket's switchover cost the guest its disk on both hosts](socket-guest-lost-at-a-fenced-switchover.md)
- [A source that had not written left its target free to write](source-that-had-not-written.md)
- [A socket's target was refused if it connected just after a mount](source-was-not-heard-yet.md)
- [A migration's old source read its target's blocks](stale-guest-reads.md)
- [A refused guest that had only read its disk was migrated over a newer one](stale-guest-that-only-read.md)
- [A socket export admitted a stale target whose guest had no driver](stale-target-without-a-driver.md)
- [A standby guest was taken for a left-over target](standby-taken-for-a-target.md)
- [A host swept the file table without end](sweeps-for-ever.md)
- [A socket export admits a stale target that connected before its source's first claim](target-before-the-first-claim.md)
- [A migration's target looked only at its first ring, and undid an fsynced write](target-checks-its-first-ring.md)
- [A target with no locks kept its own source from writing](target-locks-its-source-out.md)
- [`atsfs unexport --force` forgot a living guest](unexport-forgets-a-guest.md)
- [A guest loses a shared disk that it has not written when another goes on](unwritten-shared-disk.md)
- [A target that died with its host keeps its disk at later mounts (D380)](a-dead-target-keeps-its-disk-at-later-mounts.md)
- [On a socket, `--snapshot` admitted the memory of any save](any-memory-on-a-snapshot.md)
- [A domain whose overlay was on other storage took old memory to a changed base](overlay-elsewhere-on-a-changed-base.md)
- [After a commit, a guest with no locks no longer kept writers off its base](commit-unprotects-a-base.md)
- [A `loadvm` that no daemon saw was served on a guest's new host](loadvm-after-an-arrival.md)

## The kernel's sizes and pages

- [A program that passed for QEMU appended over a peer's data](append-by-an-impostor.md)
- [An asynchronous append can pass for its own thread's plain write](append-passes-for-a-repetition.md)
- [An asynchronous read at the old end of a file finds nothing](asynchronous-read-at-an-old-end.md)
- [Cached pages outlast a paused daemon](cached-pages-outlast-a-pause.md)
- [A daemon's child keeps a dead mount hanging](child-keeps-a-dead-mount.md)
- [`atsfs cp` succeeded with a torn copy](cp-tears-an-image.md)
- [An asynchronous append that failed left zeros, and then its second MiB](failed-piece-leaves-zeros.md)
- [A resumed file kept a size of 64 TiB, and a guest lost flushed writes](false-size-after-a-resume.md)
- [An append to a file export left a gap after a peer's shrink](gap-in-an-export.md)
- [A late notice undid a truncate](late-notice.md)
- [A QEMU that waited for its lock kept the image's old size](lock-after-an-old-seek.md)
- [A name of 256 digits opened any file in use](long-name.md)
- [A reader of a file export makes new descriptors old](reader-keeps-an-export-old.md)
- [A renewed inode overwrote appends on its own host](renewed-inode.md)
- [An append that a restart or a fence had cut off landed on another](replayed-append-loses-its-place.md)
- [A replayed lookup made a name open another file](replayed-lookup.md)
- [`sendfile` ended before data that was fsynced before the open](sendfile-after-an-open.md)
- [SQLite left half a transaction after a peer's VACUUM](sqlite-is-ruined-after-a-peers-vacuum.md)
- [stat showed a size from before a peer's fsync](stat-behind-an-fsync.md)
- [Truncates failed with EINTR after a fence](truncate-after-a-fence.md)
- [An open that truncates misplaced a running program's appends](truncating-open.md)
- [The undoing of a failed write cut off another program's append](undoing-cut-an-append.md)
- [A reader got zeros inside an asynchronous write that grew a file](zeros-between-pieces.md)

## Repair

- [Damage in root pages that no file used outlasted check and repair](damage-in-unused-roots.md)
- [A dead host's reader lease came to life after a repair](dead-reader-comes-to-life.md)
- [Exports went on serving an image that a repair had set aside](export-serves-a-set-aside-image.md)
- [A repair refused for want of room for lost+found](no-room-for-lost-and-found.md)
- [A repair from a saved superblock cut off the space that `grow` had added](old-superblock-cuts-off-grown-space.md)
- [A repair set files aside in a directory that a user had made](repair-adopts-a-users-directory.md)
- [A repair believed another volume's superblock](repair-believes-another-volumes-superblock.md)
- [A repair believed tables that had outlived a format](repair-believes-tables-that-outlived-a-wipe.md)
- [A repair forgot who had written a file, and what its lease knew](repair-forgets-who-wrote.md)
- [A repair gave a file back under its name without its journal records](repair-hides-dropped-records.md)
- [A file kept its name although its writer's slot and journal were wiped](repair-keeps-name-after-a-wiped-journal.md)
- [A repair left a file under its name although its blocks had been free](repair-keeps-name-after-marked-free.md)
- [A repair left files under their names although their journal's end was unreadable](repair-keeps-name-after-unreadable-journal.md)
- [A repair could lower a file's tenure](repair-lowers-a-tenure.md)
- [A repair took the first page that was left for the start of a journal](repair-misses-the-start-of-a-journal.md)
- [A repair opened a closed root directory to everybody](repair-opens-the-root-directory.md)
- [A repair took a directory's number back to generation 1](repair-reuses-a-generation.md)
- [A repair revived a file that an earlier one had deleted](repair-revives-a-deleted-file.md)
- [A repair set sound images aside after a wipe of the slots alone](repair-sets-sound-images-aside.md)
- [A slow repair undid a grow](repair-undoes-a-grow.md)
- [Putting back the first two MiB dropped fsynced writes in silence](restored-start-revives-old-journals.md)
- [A restored superblock brought back that day's settings](restored-superblock-has-old-settings.md)
- [A second repair saw an overlap where there was none](second-repair-invents-an-overlap.md)

## Tenants and local users

- [A guest that changed its memory in flight could fence its host](a-guests-changing-memory-fenced-its-host.md)
- [One QEMU with many disks used up the daemon's address space](address-space.md)
- [A user got the host fenced through the metrics](costly-scrapes.md)
- [One QEMU made another's fsync fail](flood-fails-an-fsync.md)
- [A file's name forged lines of the log](forged-log-line.md)
- [Held file exports stop the others of their thread](held-exports-stop-the-others.md)
- [Any user could hold the libvirt hook's lock](hooks-lock.md)
- [128 users who kept reading left the next with no answer](kept-answering-threads.md)
- [A large read by the kernel ended the daemon](large-kernel-read.md)
- [A link in place of an export's socket hung the next restart](link-at-a-socket.md)
- [A read into a locked page stopped the heartbeat](locked-page.md)
- [The package was built without Debian's hardening](no-hardening.md)
- [A QEMU stops the heartbeat by sharing memory that it is punching](punch-while-sharing.md)
- [A QEMU stopped the heartbeat by punching a hole in its ring](punched-ring.md)
- [A reused process id tied an export to a stranger](reused-process-id.md)
- [Many rings lengthened a switchover](rings-fetched-for-each-message.md)
- [A QEMU made the daemon take any amount of locked memory](shrunk-memory.md)
- [A QEMU stopped the heartbeat with eventfds that blocked briefly](slow-interrupts.md)
- [One user's queue of small writes stopped the whole mount](small-writes-stop-the-host.md)
- [A socket's path through /proc led elsewhere](socket-in-the-wrong-namespace.md)
- [An answer that waits for a locked page keeps the daemon from ending, and others from writing](stuck-answer.md)
- [`atsfs du` left out the maps that a quota counts](du-omits-maps.md)

## Damage met while mounted

- [A mended inode had an earlier owner and mode (W16)](a-mended-inode-had-old-rights.md)
- [A lease that had been released was mended as held](a-released-lease-was-mended-as-held.md)
- [A writer that had turned reader was lost in a mending](a-reader-was-lost-in-a-mending.md)
- [A new file's destroyed lease and a stalled peer stopped a host's journal](a-checkpoint-waits-for-a-new-files-lease.md)
- [A mender of the slots reset the LUN after it had lost its turn](a-mender-resets-after-losing-its-turn.md)
- [A takeover dropped the records of a file whose lease was damaged](damaged-lease-drops-journal.md)
- [A restart with a damaged sector 0 ends every guest](damaged-superblock-fails-a-restart.md)
- [Four remainders of the mending](four-remainders-of-the-mending.md)
- [A grow added space that could not be used](grow-over-damage.md)
- [The loss of a journal's last pages is silent](journals-last-page.md)
- [A takeover took a misread for damage, and skipped the record](misread-in-takeover.md)
- [A damaged sector 0 keeps hosts from mounting](no-mount-by-the-superblocks-copy.md)
- [One destroyed lease or region kept a daemon from restarting](one-damaged-record-ends-every-guest.md)
- [A read error that passed told a backup that a file was gone](passing-error-deletes-a-backup.md)
- [A replay with no lease believed an old root copy beside a spoilt one](replay-beside-a-spoilt-root-copy.md)
- [A replay with no lease guessed who held the file](replay-guesses-a-release.md)
- [A restart from the superblock's copy forgot a grow that was in use](restart-forgets-a-grow.md)
- [One unreadable inode made its directory unlistable](unreadable-inode-hides-its-directory.md)
- [One unreadable copy of the end of a journal blocked a takeover](unreadable-journal-copy.md)
- [A host whose slot cannot be read hangs](unreadable-slot.md)
- [A wiped copy and a passing read error dropped a whole journal](zeros-end-a-journal.md)

## Logins, resets and failover

- [A notice waited for its write's data](a-notice-waited-for-its-writes-data.md)
- [A read got past the notice of a rollback](a-read-behind-the-notice-of-a-reset.md)
- [One stuck command kept a host's only path down for 9 s](only-path-stuck-coming-up.md)
- [A harmless notice hid the abort of a login](abort-hidden-during-login.md)
- [`add-path` to a clone fenced the host for good](add-path-to-a-clone.md)
- [A reset led to another when its notice was overtaken](cleared-commands-lead-to-a-reset.md)
- [A reset that cut a login short led to another](a-login-cut-short-leads-to-a-reset.md)
- [A host did not give up a dead port between others' resets](dead-port-between-resets.md)
- [A failback to a mended port stopped all I/O for 17 s](failback-waits-for-a-rest.md)
- [A bit that was flipped on the way was returned as it was](flipped-bit-is-returned.md)
- [Hosts never got back into an array whose logins queue](queue-of-logins.md)
- [One port that showed no LUN kept a host from joining](refusing-port-fails-a-join.md)
- [A command never left a port that refused it](refusing-port-keeps-a-command.md)
- [The LUN was reset for a victim that was already drained](reset-for-a-drained-victim.md)
- [Resets were sent again when nobody needed them](reset-with-no-cause.md)
- [SCST can deadlock a whole LUN](scst-deadlock.md)
- [A write that was lost on a port which came back on standby waited for ever](write-lost-on-a-standby-port.md)
- [A reload ended every guest while the array denied new logins](reload-while-logins-are-denied.md)

## Commands: cp, ls, status and limit

- [Ordinary settings were refused, and an empty host was not](settings-in-ordinary-forms.md)
- [`info` named a VM that had left the disk](info-names-a-vm-that-has-left.md)
- [A replica's snapshot had the time of its receipt](replica-has-the-time-of-its-receipt.md)
- [`top` and the metrics hid the wait for a limit](top-hides-the-wait-for-a-limit.md)
- [A restored disk was billed to nobody](restored-disk-is-billed-to-nobody.md)
- [`status` was ok beside a guest that an error had paused](status-is-ok-beside-a-paused-guest.md)
- [A restart forgot a paused guest, and `vm list` called it running](restart-forgets-a-paused-guest.md)
- [A LUN that was not ready at any port was called damaged (D660)](outage-passed-for-damage.md)
- [A full stream replaced another customer's image](receive-replaces-an-unrelated-image.md)
- [The guide's job backed up a disk that its VM had left](nightly-job-backs-up-an-abandoned-disk.md)
- [`atsfs receive` gave up while it waited for space](receive-gives-up-at-an-interruption.md)
- [An owner's copy sheds an image's limit](an-owners-copy-sheds-the-limit.md)
- [`cp` made a torn copy of a source that an open for reading had truncated](cp-misses-a-truncating-open.md)
- [`cp --force` replaced nothing where there are no hard links](cp-needs-hard-links.md)
- [`cp --force` replaced a link whose image was gone](cp-replaces-a-dangling-link.md)
- [`cp --force` replaced a running guest's disk off the volume](cp-replaces-a-running-disk-off-the-volume.md)
- [`atsfs cp --force` replaced a running guest's disk](cp-replaces-a-running-disk.md)
- [An export served an image that had been replaced](export-opens-a-replaced-image.md)
- [Two limits at once lose a cap](limit-loses-a-cap.md)
- [`ls` and `status` gave three misleading answers](listings-mislead.md)
- [The locks of `cp` outlived it](locks-outlive-cp.md)
- [`ls` and `status` said nothing of a lost leaf page](lost-leaf-goes-untold.md)
- [`atsfs cp --force` dropped an image's owner and mode, and replaced a link](restore-drops-the-owner.md)
- [`status` says that the LUN has not answered, while it answers](status-blames-a-slow-lun.md)
- [`status` called a nearly empty volume full](status-calls-an-empty-volume-full.md)
- [`status` said "ok" while every file failed](status-misses-damaged-directories.md)

## Readers with no lease, and times

- [copy_file_range found an end in the middle of a file](copy-ends-at-a-false-end.md)
- [A delete failed the reads that were under way on its own host](delete-fails-a-local-read.md)
- [`tar -S` stored fsynced data as a hole](fsynced-data-has-no-blocks.md)
- [`stat` gave an old size while a file's writer was stalled](old-size-from-stat.md)
- [Overwrites did not move a file's times](overwrites-do-not-move-times.md)
- [A blocking read on a peer failed with EAGAIN](peer-read-gets-eagain.md)
- [A peer saw a new file as last changed in 1970](peer-sees-the-time-zero.md)
- [A peer read zeros for appended bytes, through a root that was ahead of its leaf](root-ahead-of-its-leaf.md)
- [A time of modification that was set was undone](set-time-is-undone.md)
- [A starved read held up its host's stop](starved-read-holds-up-a-stop.md)
- [A host whose clock stood still kept an old view](stopped-clock-keeps-a-view.md)
- [A writer that keeps trimming starves a slow reader on another host](trimming-writer-starves-a-reader.md)
- [A write left a file's time as it was set, and `setxattr` left ctime](write-hides-under-a-set-time.md)
- [A peer read zeros after a truncate that was cut off](zeros-after-a-cut-off-truncate.md)
- [After a truncate, a peer reads the old size filled with zeros](zeros-after-a-truncate.md)

## Kernel paths

- [A stall left a kernel device's disks offline for good](disks-left-offline.md)
- [A write that the target failed on a kernel path was taken for dead](failed-write-on-a-kernel-path.md)
- [A write that the target failed after its daemon was killed landed late](failed-write-outlives-a-restart.md)
- [After an interrupted command, its machine could not mount](interrupted-command-blocks-the-mount.md)
- [The kernel's ABORT TASK is trusted](kernels-abort-is-trusted.md)
- [The lost write of a removed kernel path was taken for dead](removed-kernel-paths-write.md)
- [A removed path's key stayed on the array](removed-path-keeps-its-key.md)
- [A removed kernel path's write that is still in the fabric can land late](removed-paths-write-in-the-fabric.md)
- [A restart beside a silent kernel path left the host with no daemon](restart-beside-a-silent-path.md)
- [Sixteen kernel paths that all go leave no room for a new one](sixteen-paths-leave-no-room.md)
- [A slow reset through the kernel was sent for ever](slow-reset-through-the-kernel.md)
- [`atsfs status` on a clone defeated its refusal](status-lets-a-twin-mount.md)
- [Two hosts with one iSCSI name could not fence each other](two-machines-one-nexus.md)
- [Two volumes that swapped their SCSI addresses waited for each other](volumes-swap-their-addresses.md)
- [A waiting write that was too long for a new kernel path jammed it](write-too-long-for-a-new-path.md)

## Claims and space

- [A host that falls silent in a tidier's turn is needed](silent-tidier-is-needed.md)
- [A snapshot kept a full volume from saying so](a-snapshot-hid-a-full-volume.md)
- [A fenced host granted QEMU's lock from memory](fenced-host-grants-qemus-lock.md)
- [The first write after a mount waited for a whole region to be zeroed](first-batch-of-zeroing.md)
- [Five seeds of the last campaign are red](five-red-seeds.md)
- [A full thin array stopped QEMU's tools, and every release](full-array-stops-tools-and-releases.md)
- [One late read held up every fsync on its host](late-voucher-stops-every-fsync.md)
- [A host that had been taken over joined again in the same life](reused-slot-passes-for-a-leave.md)
- [A stall of flushes failed writes with EAGAIN](slow-flush-fails-writes.md)
- [First writes got EAGAIN on an empty volume while zeroing was slow](slow-zeroing-fails-writes.md)
- [A host whose clock stood still answered from memory](stopped-clock.md)
- [A sync failed for a read, and the next succeeded](sync-fails-for-a-read.md)
- [A slow unmap kept the lease of a closed file](trim-holds-a-closed-files-lease.md)
- [An unmount left blocks both free and in a file](unmount-forgets-a-free.md)

## Volatile caches

- [A busy array stopped all I/O on a kernel device](busy-array-starves-a-kernel-host.md)
- [A cache that was switched on, or dropped, in silence lost fsynced writes](cache-changes-in-silence.md)
- [A claim that was only in the array's cache was believed](cached-claim-is-believed.md)
- [A guest that saw no cache was served write-back beside a copy of its disk](copy-forgets-write-through.md)
- [One failed heartbeat waited for a slow flush](failed-heartbeat-waits-for-a-flush.md)
- [A port that failed writes had other changes sent again and again](failing-port-repeats-a-zeroing.md)
- [One flapping path stopped all I/O](flapping-path-stops-all-io.md)
- [A reader believed a slot that was not durable](reader-believes-undurable-slot.md)
- [`sync` and `syncfs` saved nothing](sync-saves-nothing.md)
- [An unanswered "cache on" lost fsynced writes](unanswered-cache-switch.md)
- [A peer used a grow that a power cut then undid](undurable-grow.md)
- [After a login by the kernel, unflushed writes went to a LUN that had been rolled back](unseen-login-and-a-rollback.md)
- [A worker's failed command was repeated for ever on a kernel device](workers-failed-command-is-repeated.md)

## Handoffs

- [Each write waits for a handoff by itself](each-write-waits-for-a-handoff.md)
- [A second name shut out a running guest](lingering-source.md)
- [A name let a third host in after a takeover and a restart](name-ends-at-a-restart-after-a-takeover.md)
- [Any restart of the named host ends a handoff's protection](name-ends-at-a-restart.md)
- [A dead source's name failed a guest on a third host](name-fails-a-restarted-guest.md)
- [A name let a tool take a running guest's disk](name-lets-in-a-tool.md)
- [A restart of the named host lost the name](name-lost-at-a-restart.md)
- [A name could hold for weeks](name-outlives-its-minute.md)
- [A tool's brief lock defeated every later name](old-lock-defeats-a-name.md)
- [The name of a failed migration kept out the next target](old-name-kept-out-the-next-target.md)
- [A reader on a third host takes a named image](reader-takes-a-named-image.md)
- [A slow release failed a migration with locks](slow-release.md)

## Format and qualify

- [`qualify` no longer listed the names that an array must admit](qualify-lost-its-list-of-names.md)
- [`format` takes a LUN for blank if three places are](format-reads-three-places.md)
- [A forced format destroyed a volume that was mounted while it waited](format-waits-and-destroys-a-mounted-volume.md)
- [`format` destroyed a volume whose start was wiped, with no `--force`](format-without-force-destroys-a-volume.md)
- [`qualify` and `format` call a sound array unfit if its link is slow](qualify-blames-a-slow-link.md)
- [A short outage left `qualify`'s pattern in another program's data](qualify-keeps-the-window.md)
- [`qualify` and `format` overwrote the LUN of their second URL](qualify-writes-to-the-lun-of-its-second-url.md)
- [A second `format` skipped the checks on an array that the first had called unfit](second-format-skips-the-checks.md)
- [`format` recorded that preemption drains on an array that aborts nothing](slow-writes-pass-for-aborted-ones-in-qualify.md)
- [A stalled `format` or `qualify` wrote over a volume that was made meanwhile](stalled-format.md)
- [A stalled qualification lost the sector under its tag](stalled-qualify-loses-its-tags-sector.md)
- [`qualify` and `format` overwrote a second LUN with the same serial number](two-luns-with-one-serial-number.md)
- [Two `qualify --force` at once did not put the LUN's data back](two-qualifies-destroy-data.md)

## Replay and adoption at a restart

- [A restart scrubbed versions before its journal had started](a-restart-scrubbed-versions-before-its-journal.md)
- [An eviction that a restart overtook was reported as done](eviction-overtaken-by-a-restart.md)
- [The slot that a restart keeps fell silent, and the referee dated that wrongly](referee-dates-a-twin-slot-wrongly.md)
- [A replayed ftruncate cut a peer's data](replayed-ftruncate.md)
- [A replayed lock of byte 101 ignored another host's lock](replayed-lock.md)
- [A `utimes` that a restart had cut off did not tell the writer](replayed-utimes-does-not-tell-the-writer.md)
- [A restart answered a rename that it had not finished](restart-answers-an-unfinished-rename.md)
- [A restart frees space that was reserved beyond a file's end](restart-frees-a-reservation.md)
- [After a restart in an unlock, the next holder could not write](restart-in-an-unlock.md)
- [The seventeenth restart fails a write that the array is holding](seventeenth-restart.md)
- [A peer writes a file that a dead daemon has just replaced](write-to-a-replaced-file.md)

## Locks, names and rights

- [A caller that the daemon could not see passed for a member of any group](hidden-caller-passes-for-a-member.md)
- [A lock on a directory excludes only on its own host](lock-on-a-directory.md)
- [A lock was refused for a host that had just been recovered](lock-refused-for-an-ended-rival.md)
- [A group's member was refused what the mode allows](lost-groups.md)
- [A rename or an unlink that loses a race gets EBUSY](racing-replace-gets-ebusy.md)
- [`rm` deletes a running guest's disk on its own host](rm-under-a-running-guest.md)
- [rmdir refuses a directory that was seen to be empty](rmdir-of-an-empty-directory.md)
- [An ftruncate was made, and failed](set-id-truncate.md)
- [A shared lock of byte 100 met no exclusive lock on another host](shared-byte-meets-no-lock.md)
- [A former owner could chmod an image, and a stranger open a busy one](stale-owners-and-modes.md)
- [Two renames wait for each other](two-renames-deadlock.md)

## The keeper and the mount's life

- [The keeper gives up long before the stale window ends](impatient-keeper.md)
- [The keeper gave up after 20 s](keeper-gives-up-too-soon.md)
- [A mount was refused because its last directory had become another host's](last-directory-is-another-hosts.md)
- [A late keeper, or a second mount, wedges a restart](late-keeper.md)
- [A new name of the machine ends every guest at the next restart](new-name-at-a-restart.md)
- [A reload with a wrong URL or secret ended every guest](reload-with-a-wrong-login.md)
- [A reload ended a healthy daemon although the next could not start with its settings](reload-with-bad-settings.md)
- [A daemon that stops unmounts the next volume on its directory](stop-unmounts-the-next-volume.md)
- [An unmount between two daemons took an export from its guest](umount-between-daemons.md)
- [An unmount during a restart is undone](unmount-during-a-restart.md)
- [A mount that had waited for its LUN aborted a healthy one](waiting-mount-aborts-a-healthy-one.md)
- [A target's lock crashed each new daemon after a takeover](a-targets-lock-crashed-each-new-daemon.md)
- [A socket took its guest's call while the image was still being claimed](socket-listens-before-its-claim.md)

## Faults of tests

- [Three tests relied on what had just changed](two-tests-aged-in-a-merge.md)
- [Three tests judged by shares of a processor](tests-judged-by-processor-time.md)
- [The guide's test failed although every step had passed](the-guide-had-a-stopwatch.md)
- [A test saved its guest before the hook had noted the ticket](test-saves-before-the-hook-has-marked.md)
- [One of the guide's hosts did not boot](emulated-host-does-not-boot.md)
- [The mount's fuzzer took a joiner's objection for damage](fuzzer-and-the-superblock.md)
- [A history on a full volume blames a host for a wait after the load has ended](history-counts-a-wait-after-its-end.md)
- [The referee blamed a reset whose victim had just been drained](referee-blames-a-late-reset.md)
- [The referee blamed the reset of a second mending, after a read error had ended the first](referee-blames-a-second-mending.md)
- [The calm phase failed a run whose last request returned just in time](calm-phase-outruns-its-deadline.md)
- [The simulation stuck a heartbeat's flush, and then held the takeover to P5](tripwire-sticks-a-heartbeats-flush.md)
- [A test opened its file before the creator's lease had gone](test-opens-before-the-release.md)
- [A test waited for its own child, for ever](test-waits-for-its-own-child.md)
- [Six tests failed on a noisy machine](tests-that-failed-on-a-noisy-machine.md)
- [Three checkers of the simulation raised false alarms](three-strict-checkers.md)
- [Tests raced the daemon](tests-raced-the-daemon.md)
- [A history could end with no migration of some kind](a-history-could-end-with-no-migration.md)
- [The histories took a short read before a resume for a lost write](a-short-read-before-a-resume-passed-for-a-loss.md)
- [The histories took a size in doubt for a suspension](a-size-in-doubt-passed-for-a-suspension.md)
- [The histories left three events to chance](histories-left-three-events-to-chance.md)
- [A test awaited an answer that QEMU could give only after the resume](test-awaits-an-answer-behind-a-resume.md)
- [A test held writes for as long as the kernel waits for them](test-outwaits-the-kernels-timeout.md)
- [A test of growth waited for a checkpoint by mistake](a-test-of-growth-waited-for-a-checkpoint.md)
- [Starved emulators failed two tests](starved-emulators-failed-two-tests.md)

## Initiator names and commands' sessions

- [An address that changes its portal group between two lives let old writes in](address-changes-its-portal-group.md)
- [`check` called a damaged copy consistent](check-answers-for-another-lun.md)
- [Commands registered on another cluster's LUN](command-on-a-foreign-lun.md)
- [A command let in the writes of a fenced host or a fenced `evict`](command-under-a-fenced-name.md)
- [With `--initiator-name`, a local disk that hangs holds up a daemon's start](hung-local-disk-holds-up-a-start.md)
- [A session's name moved to another portal, and let its old writes in](name-moves-to-another-portal.md)
- [A renumbered portal group locks out a host with a given name](renumbered-group-locks-a-host-out.md)
- [A restart with another portal ended every guest](restart-with-another-portal.md)
- [A command asked for the array's kind under a name that had no key yet](asked-under-a-name-with-no-key.md)

## Older versions and upgrades

- [A cancel failed between versions, or gave the name anew](cancel-between-versions.md)
- [A cancel made a daemon of 0.2 name its own host](cancel-names-a-successor.md)
- [Changing a deadline upgraded the volume for good](new-deadline-ends-the-way-back.md)
- [A guest on a socket was refused after its switchover from an older daemon](stamps-differ-between-versions.md)
- [Two `atsfs upgrade` at once undid a confirmed deadline](two-upgrades-lose-a-deadline.md)
- [The first restart after installing over 0.2 ends every guest](unit-defeats-the-way-back.md)
- [An upgrade on a kernel device forgot that a reset was owed](upgrade-forgets-an-owed-reset.md)

## Growing and torn writes

- [A write that fails for space has made its first part](failed-append-leaves-a-part.md)
- [QEMU widens a small write, and a tear spoils what it added](qemu-widens-a-small-write.md)
- [An append that a thin array refused landed all the same](refused-append-lands.md)
- [An append that a thin array refused left zeros](refused-append-leaves-zeros.md)
- [A truncate that got ENOSPC cut the file all the same](refused-truncate-cuts-the-file.md)
- [A torn write spoils fsynced bytes beside it](torn-small-write.md)
- [A reader gets zeros at the end of a growing file](zeros-in-a-growing-file.md)

## The run directory and its witness

- [After an older run directory, guests were counted by the names of their processes](forgotten-guests-counted-by-name.md)
- [A host with an older or an empty run directory vouched that it had no stale guest](lost-run-directory-forgets-stale-guests.md)
- [With no witness, an old run directory hid a rolled-back LUN from a guest](old-directory-hides-a-rollback.md)
- [An old run directory undid fsynced writes](old-run-directory.md)
- [A daemon that found no keeper needed its System V memory](start-needs-system-v-memory.md)
- [A user who takes the witness's key keeps migrations from starting](stranger-takes-the-witnesss-key.md)
- [A restart ended every guest if its System V memory had gone](witness-dies-with-the-daemon.md)

## Features of virtio-blk

- [A UEFI guest on a socket could not load a file of over 31.5 MiB](uefi-could-not-load-a-large-file.md)
- [A pause or a migration failed the writes that waited for space](pause-fails-a-waiting-write.md)
- [A guest that is migrated before it has heard of a resize is never told](resize-untold-after-a-migration.md)
- [A guest on a socket was never told of a resize](resize-untold-after-a-reconnection.md)

## Timed fencing

- [A format from reservations to timed fencing let old writes in](timed-format-lets-old-writes-in.md)
- [A host could write during a repair](timed-repair-races-a-mount.md)
- [Two repairs at once let a host mount under the slower one](two-repairs-at-once.md)
- [Zeros over the note of the settings had no deadline (D373)](zeros-over-the-note-had-no-deadline.md)

## Snapshots, backups, recovery, quotas and lost records

- [Busy VMs starved their host's own work](busy-vms-starve-the-host.md)
- [A fenced source aborts if it also loses its target](fenced-source-aborts-without-its-target.md)
- [Old writes landed after a command, an older version's format or its restart (L196)](a-commands-writes-were-let-in.md)
- [A machine that came back fenced its twin after 3 s](a-slow-twin-was-fenced.md)
- [After an interrupted format, every host needed `--no-old-writes`](an-interrupted-format-made-all-vouch.md)
- [A guest that had arrived paused ran on a base that had changed](base-written-under-a-paused-arrival.md)
- [Before the upgrade, a resize or a snapshot could be made twice](commands-repeat-before-the-upgrade.md)
- [A copy could pass for a snapshot](copy-passes-for-a-snapshot.md)
- [Dead hosts' keys kept every host out (D31)](dead-hosts-keys-filled-the-lun.md)
- [Sessions on demand took the LUN's last key, and no host could mount](sessions-on-demand-took-the-last-key.md)
- [A paused domain was not recovered after a dump of its memory](dumped-domain-is-not-recovered.md)
- [A peer could delete the disk of a paused VM whose memory had been dumped](dumped-guest-lost-its-disk.md)
- [An unreadable drain passed for none](error-passed-for-not-drained.md)
- [A fenced rollback hid that it had grown the image](fenced-rollback-grows-first.md)
- [A guest is refused if its source was saved and went on after `--from`](guest-saved-after-its-word.md)
- [A QEMU that the daemon could not see counted as booting](hidden-qemu-counted-as-booting.md)
- [The death of a ring proxy gave up a live guest's lease](killed-ring-proxy-gives-up-the-lease.md)
- [A lapsed hold of a snapshot came back when its host died](lapsed-hold-came-back.md)
- [A UEFI variable was confirmed and lost](lost-firmware-variable.md)
- [The nightly job stopped while an old snapshot was in use](nightly-job-stops-at-a-used-snapshot.md)
- [The old hook outlived an upgrade](old-hook-outlives-the-upgrade.md)
- [A stale guest that got an overlay could migrate](overlay-took-a-stale-guest-past-its-ticket.md)
- [A quota omitted the maps of older versions](quota-omits-wide-maps.md)
- [`receive` changed an image under a lock](receive-ignores-locks.md)
- [Before the upgrade, `receive` could leave zeros at the end](receive-resizes-before-the-upgrade.md)
- [A recovery deleted a TPM's state](recovery-deletes-a-tpms-state.md)
- [A recovery overlooked a new disk on its own volume](recovery-excuses-a-new-disk.md)
- [A write at a quota waited over 5 s for its refusal](refusal-at-a-quota-waits-twice.md)
- [A release that the array refused kept the target out afterwards](refused-release-kept-a-target-out.md)
- [A reload ended the guests once the array had turned digests off](reload-after-digests-were-turned-off.md)
- [A repair dropped a write that looked like its own filler](repair-drops-bytes-like-its-filler.md)
- [Seventeen restarts failed a stalled call (D18)](restarts-were-held-against-a-request.md)
- [A restore with a later XML let stale memory in](restore-with-a-later-xml.md)
- [A guest was resumed on a disk that was being deleted](resume-on-a-deleted-disk.md)
- [A revert gave old memory a newer disk](revert-leaves-a-disk-out.md)
- [A QEMU had its memory charged to the daemon (T4)](sparse-memory-is-charged-to-the-daemon.md)
- [A fenced guest spoiled its recovered twin's TPM](stale-twin-spoils-a-tpms-state.md)
- [A hook that had been held up erased a recovery's records](stalled-follower-erases-a-recovery.md)
- [A test took an open file for a disk](test-takes-an-open-file-for-a-disk.md)
- [With timed fencing, a lost page of slots revived a host that had been taken over](timed-host-was-revived.md)
- [With timed fencing, a repair that was held up wrote after a later one](timed-repair-wrote-late.md)
- [With timed fencing, a write that waited for the iSCSI window was sent after the takeover](timed-write-waited-for-the-window.md)
- [One of two restores let stale memory in](two-restores-at-once.md)
- [A half-changed backup with no checksum was finished on trust](unchecked-backup-is-finished.md)
- [A read that waited for a view took more memory than it was counted for](waiting-reads-keep-many-lease-records.md)
- [A word just after a restart refused a socket's guest for good](word-just-after-a-restart.md)
- [A holder that could not answer resized twice](holder-resizes-twice.md)
- [An idle clone was flattened past its quota](flattened-past-a-quota.md)
- [Repaired attributes left their files with no copies](repaired-attributes-left-no-copies.md)
- [An unreadable quota counted as none](unreadable-quota.md)
- [A bad copy of a map page stayed bad (D188)](a-bad-copy-of-a-map-stayed-bad.md)
- [A destroyed slot kept an ended host's locks (W17)](a-bad-slot-kept-an-ended-hosts-locks.md)
- [A bit that was flipped on the way was returned or stored (W1)](a-flipped-bit-passed-without-digests.md)
- [A handoff died with its host and its lease (W186)](a-handoff-died-with-its-host.md)
- [A swallowed login was waited for beyond the stale window (D23)](a-login-outlasted-the-stale-window.md)
- [One host's long read error fenced a paused peer (D185)](a-long-read-error-fenced-a-paused-peer.md)
- [A destroyed lease held up a takeover for good (W18)](a-lost-lease-held-up-a-takeover.md)
- [A mended note of the settings passed for a rollback (D41)](a-mended-note-passed-for-a-rollback.md)
- [A name stayed locked after damage](a-name-stayed-locked-after-damage.md)
- [A repair set sound images aside (D7)](a-repair-set-sound-images-aside.md)
- [A restart beside a bad slot ended the guests (D65)](a-restart-beside-a-bad-slot-ended-guests.md)
- [A stalled mender took a new file for damage (D141)](a-stalled-mender-took-a-new-file-for-damage.md)
- [A zeroed event passed for a rollback](a-zeroed-event-passed-for-a-rollback.md)
- [A mended slot kept every host from mounting](an-unknown-host-kept-all-others-out.md)
- [An `unprotect` was forgotten with its lease (D228)](an-unprotect-was-forgotten.md)
- [The claims of an unseen life outlasted its slot (W187)](an-unseen-life-outlasted-its-slot.md)
- [An upgrade left files with no copy, or with an old one](an-upgrade-left-wrong-copies.md)
- [Any fault excused a failed snapshot command](any-fault-excused-a-snapshot-command.md)
- [A guest with QEMU's default cache mode could not run after its resume](default-cache-guest-never-resumes.md)
- [An edited `.receiving` file was finished as a good backup](edited-backup-is-finished.md)
- [`format` destroyed data between its samples (L17)](format-destroyed-data-between-its-samples.md)
- [`--from` vouched for either of a host's two guests](from-a-host-with-two-guests.md)
- [A host that had not heard of an upgrade ignored the new rules](late-host-ignored-new-rules.md)
- [A killed `receive` behind a symbolic link was never finished](linked-backup-is-never-finished.md)
- [`loadvm` put stale memory on a socket's disk](loadvm-on-a-socket.md)
- [The guide's nightly job could leave its guest frozen](nightly-job-leaves-a-guest-frozen.md)
- [An overlay with no locks started on an image that was being written](overlay-starts-on-a-written-base.md)
- [A write on its own host did not void the save of a paused guest on a socket](paused-save-kept-a-good-ticket.md)
- [A `receive` that was cut off left one content with the other's size](receive-leaves-the-wrong-size.md)
- [`receive` took an image on a volume for a plain backup](receive-takes-a-volume-for-plain.md)
- [A reload with another run directory ended every guest](reload-with-another-run-directory.md)
- [A repeated resize or snapshot undid what had come since](repeated-resize-and-create.md)
- [Space reserved beyond the end of a file was given away](reservation-is-dropped.md)
- [A restored guest with no locks held nothing until it wrote](restored-guest-holds-nothing.md)
- [`atsfs:resume` did nothing if it was added to a running domain](resume-asked-for-later.md)
- [A rollback was made twice across the reload of an upgrade](rollback-twice-at-the-reload.md)
- [A file of settings could restore the reservation at every start](settings-vouch-for-a-lost-reservation.md)
- [A snapshot could be deleted under the overlay of a fenced guest](snapshot-deleted-under-a-fenced-guest.md)
- [A snapshot was deleted under qemu-nbd, qemu-io and qemu-storage-daemon](snapshot-deleted-under-a-tool.md)
- [Memory that was saved with a snapshot could not be restored on a socket](snapshot-memory-on-a-socket.md)
- [A socket's guest that was paused during a copy lost its disk to `rm`](socket-guest-paused-in-a-copy.md)
- [A socket's guest that stopped while its host was fenced could never migrate](socket-guest-stopped-in-a-fence.md)
- [Tables of Parallels images, and of qcow2 with an unreadable header, could be torn](tables-were-torn-when-unknown.md)
- [A target was refused, or stayed paused, when its source was taken over](target-refused-beside-a-takeover.md)
- [A TPM saved over its target's on the same host](two-tpms-share-their-pages.md)
- [A repeated `unprotect` undid a later `protect`](unprotect-is-made-twice.md)
- [A spare let in the writes of sessions that no record showed (L196, L225)](unrecorded-sessions-were-let-in.md)
- [A recovery booted the XML from before a last change of the disks](vm-recovery-misses-a-last-change.md)
- [`atsfs upgrade --grace 0s` switched every feature on](zero-deadline-upgrades-the-volume.md)
- [A user who crowded a file got a third of the core](a-crowding-user-got-a-third-of-the-core.md)
- [The histories judged a handoff by the wrong host](a-handoff-was-judged-on-the-wrong-host.md)
- [One bad page brought back a protection that had ended](a-bad-page-brought-protection-back.md)
- [A deleted template stops the mending of its page (D227)](a-deleted-template-stops-a-mending.md)
- [A mended inode has an old time (W226)](a-mended-inode-has-an-old-time.md)
- [An unmount by 3b9bbe59 with a path down left writes](an-older-hosts-unmount-left-writes.md)
- [Before `atsfs upgrade`, an unmount with a path down still left writes](an-unmount-before-the-upgrade-left-writes.md)
- [The operator must vouch twice (D229)](one-word-was-not-enough.md)
- [The simulation's checker mistook a write in a snapshot](the-checker-mistook-a-write-in-a-snapshot.md)
- [A recovery booted an abandoned domain on a disk that another had got](vm-former-user-of-a-disk-is-booted.md)
- [A domain that a host on 3b9bbe59 has failed to start is not recovered by a newer](vm-older-hosts-failed-start.md)
- [Another host can delete the disk of a domain that has arrived paused](vm-paused-arrival-loses-its-disk-to-a-peer.md)
- [A domain that came back paused to where it had been lost was not recovered](vm-returns-paused.md)
- [A delete took a later snapshot of that name](a-delete-took-a-later-snapshot.md)
- [A deleted snapshot came back](a-deleted-snapshot-came-back.md)
- [`rm` or `mv` destroyed a snapshot that was just confirmed](a-removal-overtook-a-snapshot.md)
- [A rightful resume was refused after its slot had been reused four times](a-resume-was-refused-after-its-slot-was-reused.md)
- [A rollback ignored locks](a-rollback-ignored-locks.md)
- [A rollback was made twice](a-rollback-was-made-twice.md)
- [On a full volume, a restart stopped all writes to an image](a-scrub-stopped-all-writes-when-full.md)
- [A snapshot was deleted under a running guest's overlay](a-snapshot-was-deleted-under-an-overlay.md)
- [A snapshot was taken twice](a-snapshot-was-taken-twice.md)
- [A snapshot with a long name could not be read](a-snapshot-with-a-long-name-could-not-be-read.md)
- [A write was refused space that it no longer needed](a-write-was-refused-space-it-did-not-need.md)
- [`snapshot delete --all '[a]'` deleted the snapshots of `a`](delete-all-stripped-brackets.md)
- [One bad page closed the volume after a reboot (D64)](a-bad-page-closes-the-volume.md)
- [One bad page ended a handoff (W18)](a-bad-page-ends-a-handoff.md)
- [One bad page ended `atsfs protect`](a-bad-page-ends-protection.md)
- [One bad page of former hosts stopped a mount, and hid a fenced host](a-bad-page-of-former-hosts.md)
- [One bad page voided the tickets of saved and migrating guests (D85)](a-bad-page-voids-tickets.md)
- [A command on a dead machine fenced its spare](a-command-on-a-dead-machine-fenced-its-spare.md)
- [A flood in a stall outgrew the memory bound](a-flood-outgrew-the-memory-bound.md)
- [A lone reset was awaited for ever](a-lone-reset-was-awaited-for-ever.md)
- [A lost slot passed for an empty one](a-lost-slot-passed-for-an-empty-one.md)
- [A hot-plugged disk blocked the next migration](a-plugged-disk-blocked-a-migration.md)
- [A repair could not heal an unreadable page](a-repair-could-not-heal-a-page.md)
- [A repair left an older copy of a map page](a-repair-left-an-older-copy.md)
- [A repair switched every quota off](a-repair-switched-quotas-off.md)
- [A repaired snapshot kept its identity](a-repaired-snapshot-kept-its-identity.md)
- [A returning machine let its spare's queued writes in](a-returning-machine-let-its-spares-writes-in.md)
- [A stale restore overwrote a TPM's state](a-stale-restore-overwrote-a-tpm.md)
- [A woken spare path took a peer's preemption for its own](a-woken-spare-path-excused-a-peers-preemption.md)
- [An old copy of the bindings was believed](an-old-copy-of-the-bindings-was-believed.md)
- [An unmount with a path down left writes for the name's next owner to let in](an-unmount-with-a-path-down-left-writes.md)
- [Four failed wakes voided a saved guest](failed-wakes-voided-a-ticket.md)
- [`cp`, `receive` and `resize` gave wrong results in plain use](image-commands-mistake-their-files.md)
- [The guide's nightly job overwrote its backup, or stopped for good](nightly-job-destroys-its-backup.md)
- [An older host was said to be drained](older-host-ignores-a-drain.md)
- [A full slot of c9a541fd passed for damaged](older-hosts-full-slot.md)
- [One host's passing read error fenced a paused peer](one-hosts-read-error-fences-a-peer.md)
- ["Provisioned" went by an old qcow2 header](provisioned-went-by-an-old-header.md)
- [One bad page lifted every quota, or failed a tenant's writes](quota-and-bad-pages.md)
- [At the quota, a truncate left an image unchangeable](quota-froze-a-cut-image.md)
- [A moved file stayed charged to its old directory](quota-kept-a-moved-file.md)
- [A restart freed an unnamed file of its quota](quota-lost-in-a-restart.md)
- [Maps took space that no quota counted](quota-missed-maps.md)
- [A new quota or limit missed reservations and copies](quota-never-reached-a-copy.md)
- [A refused `fallocate` took all that the quota had left](quota-taken-by-a-refused-fallocate.md)
- [A file whose quotas could not be read had none](quota-unknown-was-none.md)
- [`atsfs receive` could spoil an image on a volume](receive-is-not-all-or-nothing.md)
- [`atsfs receive` could spoil a plain backup](receive-spoils-a-plain-backup.md)
- [Sixteen removed paths left no place for a new one](sixteen-removed-paths-left-no-place.md)
- [The folders of names kept a wrong mode](the-folders-of-names-kept-a-wrong-mode.md)
- [Three mishaps of the Proxmox plug-in](three-mishaps-of-the-proxmox-plug-in.md)
- [A migration's dead target left an XML that won later](vm-dead-targets-xml-wins.md)
- [A failed restart later booted a domain from an old disk](vm-failed-start-boots-an-old-disk.md)
- [A full volume kept an old XML in force](vm-full-volume-keeps-an-old-xml.md)
- [The hook destroyed the wrong domain](vm-named-by-a-number.md)
- [A domain that arrived paused lost its disk to `rm`, and was not recovered](vm-paused-arrival.md)
- [Domains with a pool's volume or a shared disk were not recovered](vm-pools-and-shared-disks.md)
- [A domain that only read a volume was not resumed](vm-reader-is-not-resumed.md)
- [A recovery booted the base of a new overlay](vm-recovery-boots-a-base.md)
- [Settings with a byte order mark started no domain](vm-settings-with-a-byte-order-mark.md)
- [A repeated `receive` cut the image that it had received](repeated-receive-cuts-the-image.md)
- [A group's snapshot kept all its images while it waited for a `receive`](group-keeps-its-images-beside-a-receive.md)
- [A rollback or `receive` that failed late did not tell of its change](late-failure-hides-a-change.md)
- [Before `atsfs upgrade`, a rollback does not go on through a crash](rollback-gives-up-before-an-upgrade.md)
- [`df` was wrong beside destroyed slots (W17)](df-beside-destroyed-slots.md)
- [A handoff with no copy was forgotten (W186)](an-uncopied-handoff-was-forgotten.md)
- [One unwritable sector of a journal fenced its host (D6)](one-unwritable-journal-sector.md)
- [The mending of an unused page fenced a stalled host (D315)](a-patrol-fenced-a-stalled-host.md)
- [`check` did not read the table of former hosts (D310)](check-skipped-the-former-hosts.md)
- [A table of snapshots was mended in silence (D314)](a-table-was-mended-in-silence.md)
- [The root's bad attributes lifted quotas (D173)](the-roots-bad-attributes-lifted-quotas.md)
- [A destroyed event refused a resume (D139)](a-lost-farewell-refused-a-resume.md)
- [Frees gave up at a damaged region (D136)](frees-gave-up-at-a-damaged-region.md)
- [A snapshot was deleted under the guest of a host that was cut off](an-absent-hosts-snapshot-was-deleted.md)
- [A restart beside a bad lock record lost its locks](a-restart-lost-locks-to-a-bad-record.md)
- [A repair that was cut off left the superblock's copy marked](a-repair-marked-only-the-copy.md)
- [A mender made an upgrade that had been refused](a-mender-made-a-refused-upgrade.md)
- [A forgotten reset was sent again for a path that had come back](a-needless-reset-was-sent-again.md)
- [A recovery overlooked a disk that had just come from another volume](disk-from-another-volume.md)
- [A recovery overlooked a disk from a volume that it could not search (L650)](disk-from-an-unsearched-volume.md)
- [A resize beside a receive went by the old size](resize-beside-a-receive.md)
- [A replay with no lease that was cut short could never be finished](a-cut-replay-with-no-lease-never-ended.md)
- [A host with `--no-mending` left no copy of a handoff (W350)](a-host-that-does-not-mend-copied-no-handoff.md)
- [A seed's LUN was too small for its volume](a-seeds-lun-was-too-small.md)
- [A host that was long away lost the snapshot under an overlay (L351)](an-absent-host-lost-its-snapshot.md)
- [The simulation let damage excuse too much](damage-excused-too-much.md)
- [`df` was wrong beside destroyed slots and regions (W350)](df-beside-bad-slots-and-regions.md)
- [A lone cgroup hierarchy of version 1 refused every tenant's socket](one-cgroup-hierarchy-refused-tenants.md)
- [A repair beside a live host said that its key was gone](repair-lost-its-key-to-a-live-host.md)
- [A recovery took a neighbour's disk for a stray one](recovery-missed-a-moving-xml.md)
- [A test's first `virsh define` hung](libvirts-first-define-hung.md)
- [The fuzzer of mounts took a former host's record for a stray write](fuzzer-did-not-know-the-former-hosts.md)
- [`qualify` and `format` wrote to another LUN than they had looked at](the-strangers-lun.md)
- [Timed fencing let stock LIO pass, and corrupt the volume](timed-fencing-on-lio.md)
- [Six habits of other arrays stopped the first day](first-day-on-an-array.md)
- [Three groups of benchmarks drew no plot](three-benchmarks-drew-nothing.md)
- [With timed fencing, a worker sent the core's large writes](timed-fencing-on-a-worker.md)
- [A second thread read on after a damaged PDU](reading-on-after-a-damaged-pdu.md)
- [A test waited for a flush that needed no command](a-flush-that-need-not-wait.md)
- [A test's guest had no room for the upgrade](a-guest-too-small-for-two-programs.md)
- [A former job's backups went by the clock, or never](a-former-jobs-backups-go-by-the-clock.md)
- [A starved host blamed the array](a-starved-host-blames-the-array.md)
- [Our own look kept a guest's old socket open](our-look-keeps-a-socket-open.md)
- [The observer's name got a key that could let old writes in (L196)](observers-name-was-not-cleared.md)
- [A guest needed no ticket for a file that it only reads (L330)](reader-needed-no-ticket.md)
- [A save with no stamp passed by chance (L370)](unstamped-saves-passed.md)
- [A rescuer left with an orphan's lease, and nobody swept](a-rescuer-leaves-an-orphan-unswept.md)
- [A write got ENOSPC although destroyed regions had free blocks](a-write-is-refused-beside-wiped-regions.md)
- [The referee blamed the late reset that ended a vanished path's commands](referee-blames-a-late-reset-for-a-path.md)
- [QEMU widens a zeroing in qcow2, and a move used qcow2](qemu-widens-a-zeroing.md)
- [A rename that died kept a destroyed bucket from being mended](a-dead-rename-blocks-a-buckets-mending.md)
