# Two volumes that swapped their SCSI addresses waited for each other

A hang for good. Fixed. Found by the review of c8361e0.

**How it showed.** All sessions were logged out, and in again in another order. Neither volume worked again.

**Cause.** A path's lock was named by its address alone, and a path that has gone keeps it until a new one works.

**Fix.** The lock is named by the address and the LUN. Its holder also takes a shared lock of the address alone, so it
and version 0.2 still exclude each other, and so does a program whose LUN has no name. If a disk's LUN changes under
it, the lock of its bsg node keeps the two programs apart.

**Test.** `test_two_volumes_that_swap_their_addresses_go_on`, in which a write hangs without the fix, and
`KernelDiskTest.AnAddressThatPassesToAnotherLunHasAnotherLock`.

**Cost.** A descriptor more for each path.

**Attacks.** One broke it. The lock's file also holds the mark that a reset is owed, and that in the old file is not
read. So after an upgrade from 6366beb with a write in the kernel, which the target failed and kept, no reset came, and
that write landed over a confirmed one, 2 times in 2. Between two daemons of either one version the reset came.
That is [fixed](upgrade-forgets-an-owed-reset.md).
