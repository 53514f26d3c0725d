# A wiped copy and a passing read error dropped a whole journal

Broken: P1 and P10. Fixed. Found by the tester of the fixes to takeovers.

**How it showed.** A MiB of one copy read as zeros, and reads of the other failed for 12 s. The takeover replayed nothing and succeeded, and 20 of 20 fsynced writes read as zeros.

**Cause.** [An earlier fix](unreadable-journal-copy.md) took zeros for proof that a page was never written. An array that has lost the page gives them too.

**Fix.** Only an intact older page in that very place shows the end, to a replay or to a reader.

**Test.** `a_wiped_copy_is_not_the_end_of_a_journal`. Without the guard `zeros_show_no_end`, synced data reads as zeros.

**Cost.** The earlier bug is open again for a ring that has not been filled once: `test_one_copy_of_a_new_journal_is_enough_for_a_takeover`. A format that wrote an empty page to
every place would close it, and [hosts now do that](../filled-journals.md).

**Attacks.** Only by reading and in the simulator: the scenario and its three neighbours are green in 30 seeds each, and red without their guards. Nothing was found. An array that brings
back an older page in one copy, while the other cannot be read, would still end the journal there; that was not tried.
