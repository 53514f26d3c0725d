# A restore, a repair, a rollback and an upgrade each forgot a stale guest

Broken: that a guest whose memory is older than its disk never writes to it. Fixed. Found by a tester.

**How it showed.** A fenced host had rejoined, and `atsfs status` listed its guest as stopped. Another host wrote the image. After any of the four, that guest was migrated, and overwrote the write.

**Cause.** Only the claim that ended a hold listed its host. A repaired lease, a rolled-back one, one from before the feature and a new file's had no such entry.

**Fix.** Each life of a host lists itself for every disk that a stopped guest may write, with the last hold that the guest knows of (`GuestsHold`). That is kept in the guest's record, for one that outlives its mount. A lease that is older than that hold makes the guest stale at once. `cp --force` refuses while the old lease lists, or would list, a host that may have such a guest; to pass the list on would not do, since a host's word is by the file's number.

Not covered: the time until that host is back; a rollback to a lease whose last holder is that host, with nobody holding it since; and [some replacements by `mv` or `rm`](removal-forgets-a-stale-guest.md).

**Test.** `test_a_repair_of_its_lease_does_not_forget_a_stale_guest` and `test_nor_does_a_rollback`, where the host never listed itself, and `test_an_image_is_not_replaced_while_a_guest_that_lost_it_may_live`, where the copy succeeded. The upgrade needs a volume of an older version, and was tried only by a script. Rightful cases: `test_a_host_lists_itself_for_no_disk_that_its_guest_gave_up_or_only_read`, `test_a_stopped_guest_can_be_migrated_if_nobody_has_held_its_image`.

**Cost.** A read, and perhaps a write, of each stopped guest's lease in each life. A small write to the run directory as a guest takes or gives up a disk. Availability: to replace a file whose writer's host is away takes `--forget-lost-guests`, even if that writer was no guest.

**Attacks.** A stopped guest was resumed after a restart and migrated three times, was resumed after `--forget-lost-guests`, and was migrated on from where it had arrived, with locks and without.
`cp --force` replaced an image once its writer's host was back with no guest. But two stale guests were still migrated, and wrote. One followed a rollback to a snapshot that was taken as it ran, which is
the case above. The other followed an upgrade, after a later guest of its own host had written: that hold passes for its own. So "hides none" in the guide says too much.
Both are [since fixed](last-hold-passes-for-a-guests-own.md).
