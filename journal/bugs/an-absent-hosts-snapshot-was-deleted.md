# A snapshot was deleted under the guest of a host that was cut off

An independent check of the promises found it. The guest was then resumed without its base.

**Cause.** A hold went by the present name of its life's slot, so a spare in that slot ended it. A mended lock record had only the live hosts' locks. And a resume did not look at snapshots.

**Fix.** The table of former hosts says whose a life was, and `host forget` reaches it there. The mender gives each absent host a hold of every snapshot. A resume is refused if a snapshot that the guest opened under this daemon is gone.

**Cost.** Two reads for a lock beside such a hold. After a mending, an absent host keeps snapshots that it never used.

**Test.** `test_a_cut_off_hosts_snapshot_is_kept`.
