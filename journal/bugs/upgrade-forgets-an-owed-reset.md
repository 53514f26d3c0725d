# An upgrade on a kernel device forgot that a reset was owed

Confirmed data was lost. Fixed. Found by a tester, in [another fix](volumes-swap-their-addresses.md).

**How it showed.** The daemon of 6366beb ended with a write in the kernel, which the target failed and kept. Its
successor sent no reset, and that write landed over a later, fsynced one.

**Cause.** The marks that a reset is owed are in the lock's file. That had got another name, and the old one was not read.

**Fix.** A holder heeds the marks in both files, and makes each of its own in both, so an older program finds them too.
Only a reset clears them. Once it has the lock it goes by its own file, which no other LUN's holder can clear.

**Test.** `KernelDiskTest.AnOwedResetOutlastsAnUpgradeAndARollback`, which fails in both directions without the fix.
With real daemons of the two versions the reset now comes, either way round.

**Cost.** A mapped page more for each path, and two more atomic steps for each change. A LUN that gets another's address
can be reset once for what that other owed, as before the locks named the LUN. After a way back, the next upgrade can
repeat a reset. Where two LUNs' holders share an address, either can clear the marks that an older program would read.

**Attacks.** Only by reading, which found nothing beyond those costs.
