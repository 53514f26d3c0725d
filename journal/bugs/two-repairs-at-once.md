# Two repairs at once let a host mount under the slower one

Fsynced data was lost. Fixed. Found by a tester.

**How it showed.** With timed fencing, the first repair cleared the mark, a host mounted and fsynced, and the second
wrote an old root page over that.

**Cause.** `under_repair` was one bit with no owner, and with timed fencing a repair has no key to take from another.

**Fix.** The mark belongs to whoever wrote sector 0 last, and a random `author` makes each repair's bytes its own
(`src/check/repair/mark.h`). It is cleared only by a compare-and-write against those bytes. With timed fencing each
write is sent within half a grace of a look that found them, so a later repair's wait outlasts it. A repair also refuses
if the deadlines or the volume changed while it waited for approval.

**Test.** `RepairFencing.OfTwoRepairsOnlyTheLaterLetsHostsIn`. Without the fix the mark is gone while the second still
runs.

**Cost.** One read for each half of a grace. Two repairs may end each other, and then one must be run again. The
superblock's `author`, which nothing reads, is no longer always none after a repair.

**Attacks.** Of two repairs with timed fencing, begun 0, 0.5 and 2 s apart, one ended with an error each time, and the
mark stayed until the other was done. Without the fix both succeeded, and the first took the mark off.
