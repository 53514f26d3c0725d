# The kernel's ABORT TASK is trusted

P1 is broken on an array that confirms an abort falsely. Open. Found by the tester of the fixes to sessions and the
operator's tools.

**How it showed.** Only by reading. A write that the kernel has timed out and aborted is sent again with no reset.

**Cause.** `DID_TIME_OUT` and `DID_ABORT` count as proof that a command has ended, and `qualify` does not test that.

**Fix.** None yet. A reset after each would do, but then every host would reset the LUN in every stall of 30 s.

**Test.** None: our SAN cannot confirm an abort falsely.

**Cost.** None.

**Attacks.** None yet.

**Since then.** On iSCSI this is gone, since atsfs [logs in by itself](../own-logins-for-maps.md).
