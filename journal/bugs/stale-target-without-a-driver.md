# A socket export admitted a stale target whose guest had no driver

Broken: P4. Fixed. Found by the review of c8361e0.

**How it showed.** A guest with no driver was migrated to a first target. It ran on, wrote, and was migrated to a second. The
first was served, and the second refused.

**Cause.** A hand-over excused its writes to the target with its stamp, and to any with no stamp.

**Fix.** Only to the former.

**Test.** `test_the_first_of_two_targets_is_refused_although_its_guest_had_no_driver`. It fails on the programs of 798fa8f.

**Cost.** A guest that was reset or resumed during its migration, hands over, and has no rings at the switchover is refused,
and must be booted.

**Attacks.** Rightful guests on sockets were still served after a pause and a resume during the copying, also from a host
with the programs of 798fa8f, on an image with a low write count.
A target that connected [before its source's first claim](target-before-the-first-claim.md) still got in.
