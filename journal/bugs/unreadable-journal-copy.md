# One unreadable copy of the end of a journal blocked a takeover

Broken: P5 and P10. Fixed, unless the ring has not been filled once or a replay is cut short too. Found by the review of c8361e0.

**How it showed.** With a medium error on the page after the last record, peers got EIO for that host's images, and it was never taken over.

**Cause.** A page counted as unknown if either copy was unreadable.

**Fix.** An acknowledged page is in both copies. So a copy that holds an older page shows the end, for a reader and for the first replay: one whose recoverer found the
victim not yet drained. A later replay still waits, since an earlier one may have applied half of that page. To mend the other copy before applying it would need a
write that a full array refuses. `check` still reports the unreadable end.

**Test.** `one_copy_of_a_journal_is_enough_for_a_takeover`; without its guard the host is never recovered. `half_a_replay_needs_the_page_that_it_applied` breaks P2 if a later replay does the same.

**Cost.** None.

**Attacks.** The first fix took zeros for proof too, and [lost data](zeros-end-a-journal.md) that c8361e0 kept. With a MiB of one copy wiped, and reads of the intact copy failing for 12 s, the takeover replayed no record and
succeeded. 20 of 20 fsynced writes read as zeros, and `check` found nothing. So the cost is the whole journal, and not its last page.
