# After an older run directory, guests were counted by the names of their processes

Broken: that a guest whose memory is older than its disk never writes to it. Fixed. Found by a tester.

**How it showed.** A guest with `-name vm,process=web1` was missed, and was migrated over a newer disk. And `qemu-pr-helper` kept its host listed, so rightful targets were refused.

**Cause.** The [census](lost-run-directory-forgets-stale-guests.md) was sifted by `/proc/PID/comm`, which a process sets as it likes.

**Fix.** A child reads the executable of each process, once for each daemon. A system emulator counts whatever its name. QEMU's name still counts, as for a custom build, unless the executable is one of QEMU's helpers. So does a process that withholds the answer for 5 s. Until all have been looked at, the host says nothing about its guests; nothing else waits. The log names those that count.

A QEMU of which both the executable and the process are renamed is no QEMU to any part of atsfs, and is missed.

**Test.** `test_a_forgotten_guest_is_known_by_its_executable`.

**Cost.** A thread and a child for each process of the census that still lives, at each start until the next boot.

**Attacks.** A start that took a census needed 0.14 s. Any user's process that takes QEMU's name counts, and so does a QEMU of another volume. No guest was missed, but no new disguise was tried.

The check of the promises saw rightful targets refused with `EBUSY` after a host had come back with an older run directory, though its only earlier QEMU had another image. By reading, that is this rule: while any QEMU of the census lives, the host does not say on which images it has stopped guests, so it counts as having one on each whose lease lists it. The records of which images that QEMU had are what was lost. The README's known issue of left-over QEMUs now says so.
