# A repair took the first page that was left for the start of a journal

Fsynced writes read as zeros, and nothing said so. **Fixed.** Found by a tester of [that fix](repair-keeps-name-after-a-wiped-journal.md).

**How it showed.** A writer died. Zeros went over the slots, the first copy of its ring, and the first 4 pages of the second. The file kept its name, and had lost 2 of 10 MiB.

**Cause.** With no tail, the repair walked back to the first page of the unbroken run, and never asked why the run began there.

**Fix.** A run that begins above 0 is broken unless the place before it holds an intact page. That is one of the next lap, or of an earlier life.
So is any run in a ring whose first place holds none, since a life can go round the end. That came of the first attack below.

A wipe of the slots alone then sets aside the images of a restarted daemon, which takes another ring and begins there at its predecessor's sequence.
We excused such a daemon, and took that back: if its slot and each copy of its first pages were destroyed separately, the loss was silent again.

**Test.** `test_a_file_keeps_its_name_only_if_the_start_of_its_journal_is_there`. Without the fix the file keeps it with 4 pages wiped.
`test_a_restart_does_not_excuse_one_wipe_over_both_copies` and `test_the_loss_of_the_first_pages_since_a_restart_is_not_silent` hold after a restart,
and `test_a_wipe_of_both_copies_that_spares_the_first_place` and `test_one_wipe_from_the_start_over_a_life_that_went_round_the_end` after two.

**Cost.** If the slot is destroyed, files are [set aside needlessly](repair-sets-sound-images-aside.md) where the lost pages had been checkpointed,
where a crash tore both copies of a page in a ring that had wrapped, or where a daemon was restarted.

**Attacks.** The first case passes. After two restarts a life can begin near the end of a used ring and go round. One wipe from the start of the LUN then took its last pages, and the file kept its name. See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-left-over-qemus-again-and-with-a-journals-start).
Those cases now pass. A wipe of the slots and of both copies from the middle of a life's pages to the end of the ring still loses its last writes in silence,
as it did before. That is the known issue of a journal's last pages. See [the review](../reviews/changed-tests.md#verdicts-on-the-tests-that-changed-with-repeated-resets-and-wiped-rings).
