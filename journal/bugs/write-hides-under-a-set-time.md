# A write left a file's time as it was set, and `setxattr` left ctime

Broken: that backups get no wrong answer. Fixed. Found by a tester.

**How it showed.** An open file was given a time, a mode, an owner or a name, and then written. Its host died within a
second, and the time stayed for good, so rsync skipped the file. A change of an extended attribute moved no time at all.

**Cause.** A crash [moves no time that was set](overwrites-do-not-move-times.md), and a write's own is recorded only once a
second. Any change of the inode passed for a set time. Extended attributes lie outside the inode.

**Fix.** The first change after a time was set first checkpoints the root with a new time. A set time is marked by an odd
distance to ctime, which every other change keeps. A change of an extended attribute is followed by one of the inode. A peer
that sets the time posts the notice of a handoff, at which the writer reads the inode, and waits for two of that writer's heartbeats, or 3 s. Still
open: a writer that is stalled for so long misses the notice. It would have to ask the inode before each write.

No cure for that keeps our other promises. An overwrite is one command that touches no record, so after a crash the disk is the same whether or not one followed the set time,
unless the writer knew of that time first. Either it asks or records before each write, and no overwrite is one round trip; or the peer's `utimes` waits until the writer has heard, which
for a stalled writer is until its takeover, and not 5 s; or every crash moves a peer's time, though no write has followed. Likewise a stalled writer that finds a peer's time in the inode cannot
tell whether its own last write came before that or after, since no two clocks can be compared. It moves the time, which costs a backup only a needless copy. `test_a_time_that_was_set_stays` and the open case leave the same disk, and need opposite answers.

**Test.** `test_a_write_just_before_a_crash_moves_a_time_that_was_set` and
`test_a_change_of_an_extended_attribute_moves_ctime`, in `tests/filesystem/test_what_backups_see.py`, find the old time
without the fix, and so does `test_a_write_just_before_a_crash_moves_a_time_that_a_peer_has_set`.
`test_a_write_just_before_a_crash_moves_a_time_that_was_set_during_a_stall` is expected to fail.

**Cost.** A checkpoint for that first change, and a read and a compare-and-write for each change of an extended attribute. A
crash between those two leaves ctime as it was. A ctime may be a nanosecond late. A peer's `utimes` of a file that is being written takes
3 to 5 s, and not 2 s. Each notice costs every host two reads for one in 32 of the files that it writes.

**Attacks.** The other way was tried: a set time must not move without a write. It stayed through `cp -a`, `rsync -a`, `tar
x` and `install -p`, and through a later stat, seek, read, fsync, lock, chmod, setxattr or empty write. With the notice, a peer's `touch` of a running guest's image took 3.8 s. One on the guest's own host, a `chmod`, a `cp -p` of that image and a `touch` of the copy took no more than 0.03 s.

**The last fix.** The open case is closed by giving up a promise: a peer's `utimes` gets `EBUSY` while another host writes the file. The notice and its wait are gone, and so are
the two tests of them. `test_a_peer_sets_no_time_until_the_writer_has_closed` fails without that. A writer that comes just after the look needs no notice, since its first
change moves the root's time on, and the set time is based on the earlier one.
