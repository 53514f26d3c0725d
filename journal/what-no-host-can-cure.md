# Faults of files that no host can cure

Most proofs have one form: two histories look the same to the daemon, and need different answers. Each names what it assumes, which is where to attack it.
What they say of Linux is from the entries that they link to. "Host" means an unchanged kernel with our daemon; a filesystem in the kernel would not have the five that come from FUSE.

## A failed asynchronous write of over 1 MiB leaves zeros and its later pieces

**This proof [has fallen](bugs/failed-piece-leaves-zeros.md), and the fault is cured.**

The kernel sends it as several requests, with nothing to show that they are [one call](bugs/failed-piece-leaves-zeros.md). So the daemon sees a write that fails, and then one that begins where that would have ended.
Two calls of a guest, the second after the array has room again, send the same. There the second must succeed (P7), and here it must fail. No limit of time parts them, since the kernel may hold a piece back for any time.
Nor is there any way to hide the piece until the call has ended, of which we never hear. **It assumes** P7: an array with room again refuses nothing.
It holds only for `RWF_APPEND`, which leaves no trace in a request; `O_APPEND` does, and is cured. Test: `test_an_asynchronous_append_by_a_flag_of_the_call_leaves_no_zeros`.

## A lock on a directory excludes only on its own host

FUSE has [no lock operation for directories](bugs/lock-on-a-directory.md). Two hosts that list a directory and two that lock it send the same requests, and the kernel grants the lock by itself.
So whatever stops the second lock must stop the second `opendir`. **It assumes** that two hosts may have a directory open. Test: `test_a_lock_on_a_directory_keeps_out_a_peer`.

## An asynchronous read at the old end finds nothing

The kernel [answers it from its own size](bugs/asynchronous-read-at-an-old-end.md), and sends nothing. So that size must have risen before the peer's append is answered. Either the peer waits for every host that has the file open, and for a paused
one for ever, since even its takeover does not reach its kernel. Or the kernel keeps a size that is too great, and then `fstat` lies, or resets it. **It assumes** that a stalled reader holds up no writer (P9). Test: `test_an_asynchronous_read_finds_what_a_peer_has_appended`.

## Mappings, `sendfile` and `splice` are late

The kernel [serves a cached page without asking](bugs/cached-pages-outlast-a-pause.md), and only a running process on that host can drop it. So the peer's write must wait for that process, as above, or no page may ever be cached, and then `mmap`,
`sendfile` and running a program all fail. **It assumes** P9, and that those must work. Test: `test_sendfile_on_a_stopped_host_gives_no_old_bytes`.

## An overlay with no locks starts on a running guest's disk

**Its assumption [was dropped](bugs/overlay-starts-on-a-written-base.md), and the fault is cured:** an appliance must now say what it is doing.

A QEMU opens a file only to read, takes no lock, and writes another file. If the second is an overlay of the first, it must be refused. If it is a backup appliance's own disk, it must not.
The link [may exist only in QEMU's memory](bugs/overlay-without-locks.md), so the calls and the bytes are the same. **It assumes** that such appliances must work.

## An old save is given a later guest's XML

**This proof has fallen.** The hook reads the save, whose header keeps the first XML's length, and [uses that](bugs/restore-with-a-later-xml.md). A small chance is left, which is still a bug.

The memory of a guest on a file has no byte of ours, so its ticket travels only in the save's XML. `virsh save-image-define` replaces that, and calls no hook. An old save with the later XML, and the later guest's own save, then bring the same word and make the same calls.
**It assumes** that a restore needs no record outside its save. Test: `test_an_old_save_is_refused_although_its_xml_was_replaced_by_a_later_guests`.

## A disk from other storage, plugged in just before a death

In one history a host dies. In the other its VM is first given a disk from other storage, and the host dies before the hook has heard of it. libvirt [calls no hook for that](bugs/disk-from-another-volume.md), and the disk's requests pass no daemon, so the LUN is the same in both.
A recovery must boot the VM in the first, and must not in the second. Once the kept XML has such a disk, every recovery is refused. An independent review of the design looked for a way round this, and found none.
The proof does not cover a disk from another volume or a LUN's copy, whose requests do pass a daemon. That was L650, and [is cured](bugs/disk-from-an-unsearched-volume.md).
**It assumes** that unchanged VMs must be restarted, and that the operator's own lock driver for libvirt is not replaced. Test: `test_a_domain_is_not_booted_without_a_disk_that_it_has_just_got_from_other_storage`.

## A background snapshot that is followed by writes

**This proof fell in part.** It holds only without `auto-read-only`, which `-drive` has by default. The source shows that a true save makes the disks inactive, that a background snapshot does not,
and that such a file is open to write only while some node may write it. So there a true save opens the disk again to read, and [`atsfs ticket` now waits for that](bugs/told-ticket-outlasted-writes.md#a-save-that-shows).

This is L660. In history A a guest with no locks writes X, is stopped and saved, and the operator asks for its ticket. In B it gets a `background-snapshot`, then writes X, is stopped, and the operator asks.
A save by such a QEMU makes no call on its disk but a flush, and so does a stop. The snapshot's thread, its descriptors and its protection of memory can all come and go between two requests.
So the daemon has the same calls and finds the same process, and must print a ticket that stays good in A. At the restore QEMU reads the save itself, and the ticket is the operator's word for which save that is.

With `--last` locks do not help. Proxmox hibernates a guest without giving up its disks, and then ends it. That is X, a flush and an exit, just as in B if the guest quits.

To refuse both would leave every such save only `--unchecked`, which admits B too. Writes [after the question](bugs/told-ticket-outlasted-writes.md) do void the ticket.
**It assumes** that these saves must be restorable, and that the daemon reads neither QEMU's monitor nor its private memory. A second reader checked the rest against QEMU's `bg_migration_thread`, as first posted: it stops the guest, saves the devices without making the disks inactive, and starts it again.
The snapshot was not traced. To make `--last` refuse a guest that never gave up its disk was considered again, and would refuse Proxmox's hibernation to other storage.

## `loadvm` while a socket's disk has no driver

This is L375. [The messages, the rings and the memory](guests-disks.md#the-monitors-loadvm-on-a-disk-that-has-no-driver) are the same as at a reboot. What was left to try is a refusal by QEMU's open files.

Let both histories have a `savevm` while the disk was reset, and a write afterwards. In A the guest then reboots, and in B it gets `loadvm`. The saved memory lies in the same file in both, so that file says only that a `loadvm` is possible.
A refusal on that ground would fail A's disk at every reboot for as long as the snapshot is kept. And it would not stop B, whose store can be an NBD or RBD image, or be plugged in for the two commands and gone before the driver returns.
So it would be one more guess, which costs rightful guests their disks and closes nothing. It was not built.
**It assumes** that a guest must be able to reboot, and that the daemon does not read QEMU's monitor. Test: `test_loadvm_is_refused_although_the_guest_had_reset_its_disk`.

A further reader tried three ways with QEMU's source, and the proof stands.

- In `vhost-user-blk.c` a change of status sends nothing unless the device starts or stops, and a reset only frees the table of requests.
- Later versions send the back end a reset even for a device that is not started. But `loadvm` resets the machine just as a reboot does, so the message is the same.
- An old ticket that turns up again at an old ring's place would show a `loadvm`. But the guest may have reused that page before its `savevm`, so its absence shows nothing.

## A killed command of 3b9bbe59

**This proof covers only arrays that refuse a second name.** Everywhere else a host need not know: each observer now first tries `NAME:observer:at-PORT`, which that release never used, and if that is admitted it gives `NAME:observer` no key.
The arrays in question must admit that name anyway, before any command can write. It costs every command with a given name four more logins, of which one fails on an array with a list; LIO is spared them.
Test: `test_nor_one_that_was_left_under_the_name_of_3b9bbe59s_commands`.
A probe that is hung up on counts as a refusal only the third time, between logins that work.
**For the rest no host can know, so it refuses,** as [a reviewer showed](reviews/three-more-proofs.md) that it could. [That is built](bugs/observers-name-was-not-cleared.md), and what follows is the proof that fell.
A reset of the LUN before each registration was considered too. It would disturb every host at every command, and does not reach a write that is still in a socket.

This is L196. That release's commands wrote as `NAME:observer`, and recorded nothing of their sessions. In history A such a command ended in order. In B it was killed, its key has been removed since, and its writes wait at a portal that this machine does not reach.
The keys, the LUN and this machine's disk are the same. Under the reservation no sector can be read without a key, so no record that a later release left can be consulted first.
Nor can the array's kind be learned without registering. In A this machine must register under that name, and in B that very step admits the writes.

A conversion asks for the operator's word once, but a volume that ed8c2640 has upgraded is never converted, and a later refusal would come after the harm.
**It assumes** that the initiator names which the manual has told operators to admit must go on working. A new name for every command would end it, and would lock every array with a list of initiators until that was changed.

## A save of an earlier release that has been given a later XML

This is what is left of L370. Our first proof covered every save, and [was refuted](reviews/three-more-proofs.md). Now [every save is stamped](bugs/unstamped-saves-passed.md), and a mark of this release counts only with its stamp.

So both the save and the later XML must be an earlier release's. In history A that release saved a guest, and the save is restored as it was made.
In B it saved an earlier guest too, and that save is given A's XML by `save-image-define`, which is as long as its own. That call keeps the header, the cookie and the stream, formats the XML as a save does, and calls no hook.
So the files differ only in QEMU's stream, which has nothing of ours, and their times prove nothing, since saves are copied. The volume has the same tickets in both.
With `<genid/>` libvirt itself refuses B (`test_with_a_generation_id_libvirt_itself_refuses_a_later_guests_xml`), but no hook can add that to a domain.

We claimed the same for its backing files, of which that release noted nothing, and a second reader refuted it: a base that was written after the save is newer than the guest's disks.
So such a save is refused unless each base is older than one of those. That trusts the hosts' clocks, and misses an older file that is renamed into the base's place. That release's internal snapshots are not judged, since their disks have been written since.

**It assumes** that the last release's saves must be restored with their tickets checked, as its manual promised, and its managed saves with no operator at hand.
To refuse both would leave only `--unchecked`, which admits B too, and every other stale save as well. B ends by itself: once a guest has written the disk under this release, no earlier XML has a good ticket.

## A base that no ticket covers

This was L330, and a choice, not a proof. [It is now refused](bugs/reader-needed-no-ticket.md), and so are libvirt's reverts, `-loadvm` with locks, and a snapshot that was made again. What is left is L331.

In history A a guest boots on a base, and runs. In B it boots, and the monitor's `loadvm` then gives it memory from before that base was changed. The store of that memory can be on other storage, and QEMU neither reopens nor locks the base again.
So the daemon gets the same open, the same lock, and then reads. **It assumes** that guests must boot on backing files with no word, and that the daemon does not read QEMU's monitor.

For `-loadvm` with `locking=off` the command line does show, so this part is no proof. But such a QEMU opens its own disk first only to read, as it does a base, and takes no lock that would tell them apart.
A refusal would have to fail reads after the guest has begun to run, or ask a word for every disk at every `-loadvm`. Neither is built: the first is one more guess, and both leave the monitor's command open.

One more case is listed there, and is no proof either. Proxmox tells the plug-in neither which VM is starting nor which ones run. So a boot renews the note of a shared read-only disk while a fenced VM that read its old bytes still exists, and that VM's later hibernation goes by the new note.
It was shown with a stand-in that kills the QEMU; a real save may hang on the held export. To keep the old note for every shared disk would refuse rightful VMs after each update of it.

## An owner's copy has no limit

An owner reads a limited image and writes a new file. In one history the new file is its copy, and in the other it is a new disk, which must not get a limit that nobody set. The bytes may go through a pipe, another host or a cipher, so the calls are the same.
To keep the limit with the old name, or to refuse the rename, does not help: the owner starts its guest on any other name. Only a limit on [the directory](bugs/an-owners-copy-sheds-the-limit.md) covers every name. This was argued, and nothing was built.
**It assumes** that a file's limit binds no other file. Test: `test_a_copy_that_takes_the_free_name_of_an_image_gets_its_limit`.

## `format` misses a little data on a thick LUN

Take any sector that a format of a blank LUN does not read. A LUN with data only there gives the same answers, unless the array says what has been written, and a thick one does not.
So only a format that reads everything can be sure, and 200 TiB take over two days at 1 GiB/s. **It assumes** that a format must end in minutes. [What is found](bugs/format-reads-three-places.md) has a test; this remainder has none.

## Both copies of a record are destroyed

A root page or a journal's last page is the only place that says where in a file a block belongs. A block holds only its guest's bytes, so the same blocks in another order leave the same LUN
once those copies are gone. A third copy moves the limit and does not remove it. So a repair keeps such a file's blocks, but not their order.

Nor can a takeover know whether a ruined last page was answered: [a write that is cut off leaves the same](bugs/journals-last-page.md). So it [warns](filled-journals.md), and goes on.
**That assumes** that a first write takes one round trip; a mark in the slot after each would tell the two apart, but bring nothing back. Test: `LastJournalPage.IsStillLostIfBothCopiesAreDestroyed`.

## A name was lent under an older version

An older daemon runs on machine A and stops. In one history, B ran beside it under a name of its own, and was taken over. In another, B got A's initiator name afterwards and was taken over, with a clock that is behind.
Or B also had A's host name, and so looks like one of A's boots. Before the upgrade no slot has an initiator name, and the older daemon noted neither its boot nor its peers. So the LUN and A's disk hold the same in each history.
Our first mount on A must succeed in the first, and be refused in the others. **It assumes** that a rolling upgrade needs no operator's word. [Every later mount has notes](unrecorded-hosts.md#what-a-review-changed), if the local disk keeps them.
The assumption [was dropped](unrecorded-hosts.md#one-rule): such a mount is now refused, unless it is a restart.
