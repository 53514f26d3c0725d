# `format` recorded that preemption drains on an array that aborts nothing

Fixed. Found by the review of c8361e0.

**How it showed.** Writes were 2 s late during the checks. The volume got the verdict, a later takeover had no reset, and the
victim's write landed over fsynced data (P3).

**Cause.** A write that had no answer within a second counted as ended, and the login that followed hid its landing.

**Fix.** A round counts only if a write got TASK ABORTED and every write was answered.

**Test.** `Qualify.AWriteWithNoAnswerShowsNothing`. Without the fix both of its arrays get the verdict.
`Qualify.ShowsThatAPreemptionDrains` had asked for one on an array that aborts in silence.

**Cost.** On an array with TAS=0 every takeover resets the LUN. A verdict that was recorded earlier stays until `qualify
--record-in` is run.

**Attacks.** The first case was run again, and is gone. The rest was only read.
