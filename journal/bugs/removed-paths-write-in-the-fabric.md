# A removed kernel path's write that is still in the fabric can land late

P1 is broken. Open. Found by the tester of the fixes to sessions and the operator's tools.

**How it showed.** By reading, and then in the test: on an array that registers by name, a path is removed with a write
in the fabric, and a new one inherits its key.

**Cause.** [The reset](removed-kernel-paths-write.md) ends only what is inside the array. The write arrives later, under
a name that has a key.

**Fix.** None is known. Any key of that name admits the write, and only a login with the old ISID would end it, which is
the kernel's to choose.

**Test.** `RemovedPath.ItsWriteInTheFabricStillLandsUnderAnInheritedKey` expects the failure.

**Cost.** None.

**Attacks.** None yet.
