# The loss of a journal's last pages is silent

Broken: P1, by two damaged copies. Fixed for slight damage, and open for a page that is destroyed. Found by a tester.

**How it showed.** The array flipped a bit in both copies of the last page, and the host died. After the takeover an fsynced write read as zeros.

**Cause.** Only a later page says that a page was durable. Without one, the loss looks like the end.

**Fix.** Where neither copy is intact, readers and the repair mend one: its checksum shows which bit is wrong, and what follows the records
is known to be zeros. That is safe for a page that was never acknowledged too, since it might have landed whole.

For a page that is destroyed, no rule for reading can do. A crash can leave garbage in both copies of a page that was on its way, and
a takeover must go on then. Whatever goes out in the same round trip can have landed in either case, so the LUN can hold the very same bytes
after both. It was tried: with garbage in both copies of the first missing page taken for damage, the loss is reported, but
`garbage_under_every_journal_write_costs_nothing_acknowledged` fails, since the takeover never ends. One power cut of the array could then
stop every host until a repair. Garbage is also what the end of a new ring looks like on a used LUN, and zeros on a new one.

It takes a write that is sent after the page has returned and before the answer. An empty page after it would need no new format, but
lies beside it and is lost with it. So it must be a mark in the slot, behind a feature: a second round trip in each first write, one at a
time for each host. That has not been built.

**Test.** `LastJournalPage.IsMendedIfABitIsWrongInEachCopy` and the next read zeros without the fix, as does
`test_the_loss_of_a_journals_last_page_is_not_silent`. `LastJournalPage.IsStillLostIfBothCopiesAreDestroyed` expects the loss. In a [filled journal](../filled-journals.md) it is no longer silent.

**Cost.** Some milliseconds to read a page that has this volume's number and a bad checksum.

**Attacks.** A host wrote and discarded with fsync while its journal's writes were torn, spoilt or had a bit flipped, and was killed. Nothing acknowledged was lost in 12 runs,
by takeover or by repair, nor under AddressSanitizer. By reading, no stale page can pass: the sequence and the author are under the 64-bit checksum, and are compared after the mending.
