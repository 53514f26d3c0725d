# `atsfs status` on a clone defeated its refusal

P3 was broken. Fixed for commands that only read. Open for those that write. Found by the tester of the fixes to
sessions and the operator's tools.

**How it showed.** A [clone](two-machines-one-nexus.md) ran `status` on its device, and then mounted. The frozen
original woke, and 6 of 8 fsynced files went back.

**Cause.** The command's REGISTER replaced the original's key, which was the only sign of it.

**Fix.** A command that only reads makes the daemon's test. If the paths have any mounted host's key, it reads under
that and registers nothing. One that writes needs a key, and cannot tell a clone from its own machine after a reboot. To
refuse it would keep `evict` and `check --repair` from every host after a power cut.

**Test.** `test_nor_does_a_command_that_only_reads` sees the keys change without the fix.
`test_nor_does_a_command_that_writes` shows what is open.

**Cost.** A read of 130 KiB for each path that has a key. On a machine whose daemon has died, such a command fails if
that host is taken over meanwhile, and must be repeated.

**Attacks.** On a clone of a frozen host with writes in its kernel, `status` gave its answer and the mount was then
refused. A takeover during such a command was not tried.
