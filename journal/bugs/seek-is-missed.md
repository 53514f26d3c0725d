# A source that went on after a fence or a failed resize left its target free to write

Broken: P4. Fixed. Found by a tester, in [a fix](late-target-without-locks.md).

**How it showed.** With no locks, a migration failed, and its source went on and flushed. The left-over target overwrote that, if the source's
host had been fenced at the switchover, or if a resize had ever failed.

**Cause.** QEMU's seek is the only sign that it goes on. It was dropped if its handle was suspended. And it was taken for the one that follows
a resize, though QEMU makes none after a failure.

**Fix.** Only a resize that succeeds excuses a seek. The seek of a suspended guest is written into the lease by its host's new life, without
taking that, if it is free and no other host has held it since. To write it at the resume would refuse a target that started in between.

Until its host has rejoined, the seek fails and so does `cont`. The next one is recorded.

If the array fails that write, an error would keep the guest from running. So its token says that the write is owed, and its next change makes it
first, or fails. A target that has started in between is then refused too.

**Test.** `test_nor_can_it_after_a_mishap_of_its_source`, whose target writes without the fix, and the test after it for the rightful one.
So does that of `test_nor_can_it_if_the_array_fails_the_note_that_its_source_goes_on`.

**Cost.** A read and a compare-and-write at such a seek.

**Attacks.** Only by reading, which found nothing more. A stopped guest with no locks that had arrived by a migration could still be migrated on.
