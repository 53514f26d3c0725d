# A destroyed lease held up a takeover for good (W18)

Seeds that destroy pages found it. The dead writer had torn one copy of the root page, or a snapshot was its file's first change.

**Cause.** A replay with no lease wanted two intact copies, and knew a new file only by its first write.

**Fix.** Where hosts mend, the journal records releases, so one copy is enough. An index block may begin a file too.

**Test.** `a_torn_root_beside_a_destroyed_lease_holds_up_no_takeover`, and `a_file_that_has_only_a_snapshot_is_replayed_with_no_lease`.

**Cost.** A record in the journal for each release.
