# A file kept its name although its writer's slot and journal were wiped

Fsynced writes read as zeros, and nothing said so. **Fixed.** Found by a tester of the operator's tools.

**How it showed.** A writer crashed, and a `dd` went over the slots and both copies of the journals. The repair said only "write a new lease".

**Cause.** A repair doubted a file only for what it found in a journal, and here it found none.

**Fix.** A file is set aside if its lease names a writer whose slot is destroyed, and that ring has no page of that life or of a later one.
If the slot is intact, this is still [the known issue](journals-last-page.md).

**Test.** `test_a_file_whose_writers_slot_and_journal_are_wiped_does_not_keep_its_name`. Without the fix it keeps it.

**Cost.** Some files are [set aside needlessly](repair-sets-sound-images-aside.md).

**Attacks.** Two finds, with real processes. The cost was wider than it was first written. An image was set aside after a restart of the daemon although its guest went on overwriting and flushing, since that needs no record.
So was an image on a cleanly unmounted volume, whose lease an earlier repair had left with such a dead writer.
And if the slot and only the first pages of the ring were wiped, in both copies, the repair took the first page that was left for the start: the file kept its name, and 2 of 10 fsynced MiB read as zeros, as before the fix.
See [the first](repair-sets-sound-images-aside.md) and [the second](repair-misses-the-start-of-a-journal.md).
