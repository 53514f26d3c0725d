# `atsfs status` on a clone defeated its refusal

P3 was broken. Fixed. Found by the tester of the fixes to
sessions and the operator's tools.

**How it showed.** A [clone](two-machines-one-nexus.md) ran `status` on its device, and then mounted. The frozen
original woke, and 6 of 8 fsynced files went back.

**Cause.** The command's REGISTER replaced the original's key, which was the only sign of it.

**Fix.** A command that only reads makes the daemon's test. If the paths have any mounted host's key, it reads under
that and registers nothing. One that writes needs a key, so it goes by the name that a mount would have, and is refused
where that would be. `--this-host` gives it another.

**Test.** `test_nor_does_a_command_that_only_reads` sees the keys change without the fix.
So does `test_nor_does_a_command_that_writes`.

**Cost.** A read of 130 KiB for each path that has a key. On a machine whose daemon has died, such a command fails if
that host is taken over meanwhile, and must be repeated. One that writes needs `--this-host` there, if the name was on
the mount's command line only.

**Attacks.** On a clone of a frozen host with writes in its kernel, `status` gave its answer and the mount was then
refused. A takeover during such a command was not tried.
On a mounted multipath host, `evict`, `grow` and `upgrade` work by the mount point as before. After a crash, `evict` and `check --repair` work on the device if the host had the machine's name.
If its name is only in a volume's own settings, they are refused until they get that file as `--config`, or `--this-host`. `qualify` and a plain `format` left the dead host's keys alone.
