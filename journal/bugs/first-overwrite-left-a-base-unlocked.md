# A restored guest's first overwrite left its backing file unlocked

**Trigger.** A guest with no locks is restored with `--unchecked`, and writes only where its overlay has data already. Another QEMU could then write its backing file.

**Cause.** The first change locks backing files, on the slow path. Since a hold can begin before any change, a first overwrite skipped that path.

**Fix.** It takes that path. **Test.** `test_so_does_one_that_was_restored_once_it_writes`.
