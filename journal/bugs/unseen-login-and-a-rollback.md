# After a login by the kernel, unflushed writes went to a LUN that had been rolled back

Broken: a host looks for a rollback on each new session. Fixed. Found by the review of c8361e0.

**How it showed.** By reading. The kernel logs in again with no command lost and no notice, and the daemon sends its
unflushed writes again, over the older copy.

**Cause.** Only a path that comes up read the host's slot, and this one never went down.

**Fix.** On a kernel device each resend begins by reading the slot.

**Test.** `KernelPath.SendsNoUnflushedWriteToALunThatHasGoneBackUnseen`, with its guard off.

**Cost.** One read for each resend.

**Attacks.** Only read, with no find. It was not tried on a real kernel.
