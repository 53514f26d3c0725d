# A removed kernel path's write that is still in the fabric can land late

P1 is broken. Open. Found by the tester of the fixes to sessions and the operator's tools.

**How it showed.** By reading, and then in the test: on an array that registers by name, a path is removed with a write
in the fabric, and a new one inherits its key.

**Cause.** [The reset](removed-kernel-paths-write.md) ends only what is inside the array. The write arrives later, under
a name that has a key.

**Fix.** None is possible by commands through the kernel's paths.

- The write is admitted if its name has any key when it arrives. A reset or PREEMPT AND ABORT ends only what has
  arrived, and a new key, even of a later incarnation, admits it again. So it cannot be fenced while the host works.
- It cannot be drained. Its session is gone from the host, so no answer can come, and no command lists an array's
  sessions. A write that died with its connection and one that is still on its way look the same for ever, and
  nothing bounds the delay.
- So the host must either never register under that name again, or never use those sectors again. The first makes each
  logout under load the end of that machine, and the second cannot be done for a slot or a journal.

What remains is a login with the old ISID, which is the kernel's to choose. Our own initiator could make it, for iSCSI
only, if it guessed that ISID, which sysfs does not show, and a wrong guess would pass for a proof. That was not built.

**Test.** `RemovedPath.ItsWriteInTheFabricStillLandsUnderAnInheritedKey` expects the failure.

**Cost.** None.

**Attacks.** None yet.

**Since then.** On iSCSI this is gone, since atsfs [logs in by itself](../own-logins-for-maps.md).
