# A failed migration could not be tried again beside its first target

Broken: a wrong refusal, and a regression. Fixed but for one case. Found by a tester of [that fix](second-migration-clears-a-stale-guest.md).

**How it showed.** With no locks, a migration failed after its switchover. The next target got `EBUSY` while the first lived, if the guest had any disk that it had not written since.

**Cause.** The first target was listed for a mere cancellation, although its memory still matched the disk.

**Fix.** It is not listed while no tenure that began after its open has written, and no cancellation since was made on the writer's host, which can write on in the same tenure. To tell those, a guest that goes on elsewhere
leaves the last of them in `cancelled_for`. An older daemon's cancellations all count as the writer's.

What remains: a source that went on under its lease may have written, and nothing shows that it has not. Its first target is listed.

**Test.** `test_a_target_is_listed_only_for_the_disks_that_its_source_may_have_written_since` and the two after it. `test_but_a_guest_that_never_writes_keeps_its_disk_through_failures_and_migrations` no longer ends its left-over target.
`test_a_guest_that_has_not_written_since_a_failed_migration_moves_twice_beside_its_target` is expected to fail.

**Cost.** `cancelled_for` has one more meaning, which an older daemon takes for no host's. Such a target is listed some seconds after the write, and no longer after the `cont`; and one that a write on its own host has overtaken, a second later than it was.

**Attacks.** Both first cases pass. No new way to lose data was tried. See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-left-over-qemus-again-and-with-a-journals-start).
