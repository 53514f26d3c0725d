# A repair forgot who had written a file, and what its lease knew

Fixed. Found by the tester of the operator's tools.

**How it showed.** Host A was stopped under a guest, B wrote the image and died, and a repair applied B's journal. A's guest was
then served again, and overwrote the newer disk.

**Cause.** Unlike a takeover, the repair did not name the journal's host as the root page's last writer. It also wrote a lease
anew only to say that the file has a root page, and so dropped its holders, handoffs and arrivals.

**Fix.** The root page [names the writer](resumed-over-a-repaired-image.md). A lease that only lacks `has_root` is amended, and
one that replaces an intact lease keeps its counters.

**Test.** `Repair.NamesTheWriterWhoseJournalItApplies` and `Repair.KeepsWhatAnIntactLeaseKnowsOfThePast`. Without the fix the
tenure is an old one, and the counters are 0.

**Cost.** None.

**Attacks.** The first case was run again, and the old guest is refused. The test of the lease fails with its fix taken out.
