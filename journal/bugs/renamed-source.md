# A renamed source read its target's blocks

A guest with no locks was known only by its process's name. **Fixed.** Found by a tester.

**How it showed.** QEMU with `locking=off` and `-name process=vm100` was migrated. Its old process then read what the target had written, as any program may.

**Cause.** `is_qemu` read `/proc/PID/comm`, which a process sets as it likes.

**Fix.** `src/machine/programs.h` says what a caller is, once for each open, by its executable and for a system emulator its command line. The answer is kept in the token.
A child reads both, since a user can make that wait for ever. The open waits 5 s at most, and a user can have 16 such children, and all users 256. The name, a lock and an export still count as signs of a guest.

**Test.** `test_a_renamed_source_cannot_read_its_targets_blocks`. Without the fix the read succeeds.

**Cost.** A thread and a child for a process's first open that can read, and for each of QEMU's: about half a millisecond. The saved state has a new version.

**Attacks.** None beyond a reading of the change. The test fails on the programs of 798fa8f.
