# A second migration clears a stale guest

Broken: that a guest whose memory is older than its disk never writes to it. Fixed but for some cases. Found by a tester.

**How it showed.** An old source, a left-over target, or a guest that had arrived paused was migrated on, after another had written its disk. Its new target overwrote that. It takes a socket or no locks, and no fault.

**Cause.** Only a fence, a stop or a forced unexport listed a host in the lease. The second target opens the image while nobody holds it, just as a restore does.

**Fix.** QEMU migrates an old source again only after a `cont`, at which it seeks to the end of its image. That seek now fails if the disk has moved on, so a source that merely lingers needs no listing.

Any other QEMU that may write an image and has no lease is judged once a second, as its next read would be. If it would be refused, its host lists itself [as for a stopped guest](fenced-guest-migrates.md), with `left_over` for a tenure, and takes that back when it has ended or been refused. Such an entry refuses a target on a file only while nobody holds the image, since the next attempt of a failed migration must work beside the first one's target. A socket goes by the guest's stamp: while such a QEMU may live, it refuses an old one of a hand-over as well as one of a pause. To do so for any listed host refused rightful restores after a crash, and was undone.

What remains:

- On a file, the new target starts while another guest holds the image. It is then that of the holder's own migration in [all that we see](fenced-guest-migrates.md). One that starts even earlier, while nobody holds it, looks like a restore.
- On a socket, a paused source goes on in the same tenure, so its left-over target has the stamp that the source would give out at its next pause. A new tenure at each `cont` would mend that, but frees the image for a moment under every paused guest, and was not built.
- The seconds before the listing. To list every target as it starts would close them, at two writes in each migration, and was not built.
- By reading, a target that has its disk open only to read looks like the user of a backing file, and is not listed. Nor is one that holds QEMU's byte 100: a restore beside it is demanded by `test_target_is_refused_once_the_source_has_run_on`. Either matters only if QEMU migrates a disk that it has not taken up, which was not tried.

**Test.** tests/guests/test_second_migrations.py. For the first two that remain, `test_a_left_over_target_cannot_be_migrated_over_a_guest_that_runs` and `test_the_left_over_target_of_a_paused_guest_is_not_cleared_by_a_second_migration` are expected to fail.

**Cost.** A few reads a second for each waiting target on a socket, and a read at the seek of an old source. A write of the slot and of the lease for each left-over QEMU, and for a source with no locks that had only read and lingers. While it lives, its image takes no restore, no `cp --force` or `rm`, and no migration of a guest that does not hold it; and its host stays listed for any image with the same bit of 32. On a socket, a QEMU that connects to that image while nobody holds it waits for 5 s. The format gains one value, which an older daemon takes for a guest that is not stale, and does not replace with a later loss of that host's.

**Attacks.** Guests were migrated three times in a row beside their old sources, on a file and on a socket, and then saved, restored, copied over and removed. A socket's guest migrated on beside a left-over target.
`atsfs check`, also an older one, accepts the new value, and an older daemon took a guest over beside it. A repair of the sound volume found nothing. Ten unwritten disks with no locks cost about 15 more reads a second, 76 for 61, for as long as their guest runs.
But two stale guests were still migrated, and wrote, as before this fix. One was the old source of a migration within one host: its seek succeeds, it lets go, and nothing lists it. The other was a listed target whose host was then fenced, or stopped and started: its entry became the tenure in which its source had gone on, which is not stale.
One thing got worse: a migration with no locks cannot be tried again beside its first target if any one disk has not been written since. And the socket's case that first showed the bug still fails as it was written, since it is quicker than the listing. See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-second-migrations-and-left-over-qemus).
Since fixed: [the old source](local-old-source-is-migrated-on.md), [the fence](fence-clears-a-left-over.md) and [the retry](retry-beside-a-left-over-target.md). The seconds before the listing are open, and
`test_a_stale_guest_on_a_socket_is_not_migrated_on_before_it_is_listed` is expected to fail.
