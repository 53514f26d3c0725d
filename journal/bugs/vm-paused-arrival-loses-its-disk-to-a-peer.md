# Another host can delete the disk of a domain that has arrived paused

**Found by.** An independent test of [the fix for its own host](vm-paused-arrival.md).

**How it showed.** `rm` on the migration's source got `EBUSY` at first, and succeeded a minute later.

**Cause.** Such a guest has no lease. Other hosts see only the handoff, which expires.

**Fix.** None has been tried: it is known issue L215. The target would have to renew the handoff while its guest waits, without keeping the source of a cancelled migration from going on.

**Test.** `test_no_other_host_deletes_the_disk_of_a_paused_arrival`, which is expected to fail.
