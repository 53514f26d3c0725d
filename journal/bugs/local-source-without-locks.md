# With no locks, a source on its target's host could write again

Broken: that `cont` on a source works only if its target has not written. It lost data. Fixed. Found by a tester.

**How it showed.** A guest with `locking=off` was migrated to a new QEMU on the same host, which wrote and flushed. The source was continued, and wrote over that.
The other way round, a left-over target wrote over a source that had gone on.

**Cause.** No lease changes hands, and two QEMUs of one host may share a disk.

**Fix.** The other user of a shared disk makes no [seek that shows it going on](source-that-had-not-written.md). So the first write of a QEMU with `-incoming` only
marks the other processes' openings on its host, but for those that still wait for a switchover. One that is marked and then goes on lets go for good. One
that goes on unmarked refuses this host's targets.

To mark only older processes was tried first, and failed at random: the numbers by which we know them do not rise with time.

**Test.** `test_after_a_migration_without_locks_on_one_host_only_one_side_goes_on`, and the two after it for the rightful guests.

**Cost.** One more field in a saved token. Where two guests with no locks share a disk, and one was started with `-incoming`: if it has written, the other loses the
disk when it goes on after a save or a failed migration; if it has not, it loses the disk itself then.

**Attacks.** It held in [random histories](source-that-had-not-written.md) with `-drive`, `-blockdev` and `auto-read-only`, raw and qcow2, and with late
activation. Its own tests pass with QEMU 10.0 too. But after two migrations in a row, with the first source still alive and no write in between, both sides of the
second could write. That is [fixed](another-writer-hides-going-on.md).
