# With no locks, a source on its target's host can write again

Broken: that `cont` on a source works only if its target has not written. It loses data. Open. Found by a tester.

**How it showed.** A guest with `locking=off` was migrated to a new QEMU on the same host, which wrote and flushed. The source was continued, and wrote over that.

**Cause.** No lease changes hands, and two QEMUs of one host may share a disk.

**Fix.** None yet, and none has been tried. The first write of a QEMU with `-incoming` could supersede the older openings of other guests on its host that take no
locks. That would cost a shared disk whose other user migrates in.

**Test.** `test_a_source_without_locks_does_not_overwrite_its_target_on_one_host`, expected to fail.

**Cost.** None.

**Attacks.** There is no fix to attack.
