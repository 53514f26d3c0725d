# A word just after a restart refused a socket's guest for good

**Found by.** An existing test, on a busy machine.

**How it showed.** After `--unchecked --process`, the log said that the guest had left an export that was down.

**Cause.** A refused guest's rings run, for their errors. The next daemon started them again just after the word had lifted the refusal, and took them for a target's that had never settled.

**Fix.** That claim waits until the rings have been judged as the guest brought them.

**Cost.** None.

**Test.** `test_a_saved_guest_is_restored_until_its_disk_changes_and_then_only_on_the_operators_word`, which meets the race only now and then.
