# A guest was resumed over an image in which a repair had made holes

Fixed. Found by the review of c8361e0.

**How it showed.** A stalled host was fenced by a repair, which set its image aside. `atsfs resume` let the guest go on, and it
read zeros for fsynced data.

**Cause.** A resume asks who has held or written the file, and the repair was neither. It also applied journals without naming
their writer in the root page, and a lease that it wrote anew forgot all holders.

**Fix.** A file that has lost data gets a new lease, and the root page names that tenure as its last writer's. Every new lease
names the repair as its last holder. The old lease is marked `damaged` before any page is healed, so a repair that is cut off does
not forget.

**Test.** `Repair.LetsNoGuestResumeOverWhatItHasLost`, `Repair.NamesTheWriterWhoseJournalItApplies`, and a further demand in
`Repair.CanBeCutOffAtAnyMomentAndRunAgain`. Without the fix the guest is resumed.

**Cost.** A guest whose lease was rewritten is not resumed, even if no data was lost. The refusal speaks of a host that is no
longer mounted.

**Attacks.** The first case was run again, and is gone. The rest was only read.
