# A QEMU that connects to a socket while its image cannot be read is never judged

Broken: P4. Fixed. Found by a tester of the clients.

**How it showed.** A target connected while its host was fenced, or while its reads failed for a second. After the migration another guest
wrote and ended. The target was continued, was served, and overwrote that. A fresh guest that connected so could be refused for an earlier guest's pause.

**Cause.** A new guest's arrival was taken even if the image could not be opened or its notes read. It then had no tenure, which switches the
check off, and an old note.

**Fix.** The export does not answer a new guest until it has looked at the image. It tries for `--wait`, and then refuses that guest. The record
is not saved meanwhile, so to the next daemon the guest is new again.

**Test.** `test_a_guest_that_connects_while_reads_fail_is_judged_all_the_same`. Without the fix a guest is served after another's write.

**Cost.** A QEMU that starts during an outage waits for its end, or is refused and must be started again.

**Attacks.** The first cases pass. While a guest waits, an unexport, a restart, a stop and its own end each take effect at once. A fresh guest runs after 1 s of read errors. After 15 s it is refused, where it used to run, as the cost says.
