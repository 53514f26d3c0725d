# A source that had not written left its target free to write

Broken: P4. Fixed for a source that goes on. It was what [an earlier fix](late-target-without-locks.md) had left.

**How it showed.** A guest with no locks had only read a disk when its target started. The migration failed, and it went on and flushed a
write. The left-over target overwrote that.

**Cause.** Only a holder's seek was taken for going on, and only a target that had found a holder was judged by it.

**Fix.** Traces of QEMU 7.2 and 10.0, with `-drive` and `-blockdev`, raw and qcow2, show one seek to the end at the open, one at an arrival, and one
each time that a source goes on. So a token counts them, through restarts and reopenings. Any beyond the first, or the second under `-incoming`,
cancels the targets in the lease, without taking it. It does not if that guest would be refused itself, or if a guest on another host, other than its own source, holds
the image. The same code now serves a holder that was fenced. Any QEMU with `-incoming` that has neither locked nor written is judged by
cancellations, but not by its own.

What remains: a source that ends without going on, and a later guest. That one's first write is to the target just what its source's would be
during the copying, which must not refuse it. And by reading, the count is one short for a disk that is plugged into a guest that has arrived, or if
QEMU 10 has never run the guest since it arrived. It is not kept for a file that one QEMU has open twice, since a seek may be the second open's.

**Test.** `test_the_target_of_a_failed_migration_cannot_write_although_its_source_had_not_written`, whose target writes without the fix, and the test
after it for the rightful guest. `test_a_target_whose_source_had_not_written_does_not_overwrite_a_later_guest` is expected to fail.

**Cost.** A saved token has more fields, so the saved state has a new version. A read and a compare-and-write for each unwritten disk as a source goes
on. If the old source of a migration that succeeded is continued, the guest loses each disk that it has not yet written, as it already did those
that the source held.

**Attacks.** QEMU 7.2 and 10.0 were traced through queries, backup and mirror jobs, an NBD export, internal snapshots, bitmaps and a reset. None seeks to
the end. But 10.0 does at each reopening, as in an external snapshot or a commit. 48 random histories of migrations, failures, saves, resizes and restarts, half
with each version, refused no rightful guest and let no stale one write. Guests that share a base or a medium kept it.

Two things were found. A guest that has arrived and not yet written loses its disk when another QEMU goes on that has only read it, even on another host and
even if that has it open read-only. That worked before. And a source's seek was passed over while the earlier source of a migration within its host still lived
and held the lease, so its left-over target overwrote a flushed write, as it did before. [The second](another-writer-hides-going-on.md) is fixed, and so is
[the first](reader-that-goes-on.md) for a QEMU that may only read. [The rest](unwritten-shared-disk.md) is open.
