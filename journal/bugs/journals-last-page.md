# The loss of a journal's last pages is silent

Broken: P1, by two damaged copies. Open. Found by a tester.

**How it showed.** The array spoilt both copies of the last page, and the host died. After the takeover an fsynced write read as zeros.

**Cause.** Only a later page says that a page was durable. Without one, the loss looks like the end.

**Fix.** None. A crash can leave garbage in both copies of a page that was on its way, and a takeover must go on then
(`garbage_under_every_journal_write_costs_nothing_acknowledged`). Whatever goes out in the same round trip can have landed in either case, so the LUN can hold the very same bytes
after both, and no rule for reading it tells them apart. It takes a write that is sent after the page has returned and before the answer: a mark in the slot, say, behind a feature.
That is a second round trip in each first write, or in its fsync. It has not been built. To send the second copy late would not do: a format leaves the journals as they were, so garbage
in both copies is also what the end of a new ring looks like.

**Test.** `test_the_loss_of_a_journals_last_page_is_not_silent`, which is expected to fail.

**Cost.** None.

**Attacks.** There is no fix to attack.
