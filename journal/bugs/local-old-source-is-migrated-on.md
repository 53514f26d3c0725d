# The old source of a migration within one host was continued, and migrated on

Broken: that a guest whose memory is older than its disk never writes to it. Fixed. Found by a tester of [that fix](second-migration-clears-a-stale-guest.md).

**How it showed.** A guest with no locks migrated within its host, and wrote. Its old source was continued, and then migrated to another host, where it overwrote that.

**Cause.** Such a source lets go only at the seek of its `cont`, after that seek had been judged. So it ran, and nothing lists one that has let go.

**Fix.** The seek at which a source lets go fails.

A guest that its successor made let go while it ran needs no `cont`, and is still not listed. That is open, and no fix was built: to list all who have let go would list the lingering source of every
migration with no locks, and QEMU makes no call that tells a stopped one from one that runs.

**Test.** `test_nor_is_the_old_source_of_a_migration_within_a_host`, in which `cont` succeeds without the fix. `test_nor_is_a_guest_that_was_made_to_let_go_as_it_ran` is expected to fail.

**Cost.** None. A guest that loses a shared disk in this way now fails at its `cont`, and not at its next request.

**Attacks.** The first case passes, with `-drive` and `-blockdev`. A source whose target on the same host never ran still goes on, writes and migrates, with locks and without. See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-left-over-qemus-again-and-with-a-journals-start).
