# A host could write during a repair

Fixed. Found by the review of c8361e0.

**How it showed.** With timed fencing, a host whose reads were late, within the allowed delay, mounted during a repair. The repair
wrote an old root page over its fsynced write (P1). Two more ways showed while that was mended: a host that was only cut off came
back during the repair and went on; and on a LUN that had lost its reservation the repair fenced nobody.

**Cause.** A joiner looked for the repair's mark only before it took a slot. The repair waited as a takeover does, but had not
marked the slots first, which is what stops a host.

**Fix.** A joiner looks again once it has its slot, and so does a host that mends its own damaged slot. With timed fencing the
repair marks each live slot `fencing` before it waits. Otherwise it reserves the LUN, if that is needed to fence somebody.

**Test.** The three `RepairFencing` tests. Without the fix the host mounts, goes on serving, and meets no reservation.

**Cost.** A write for each dead host. After a repair that has restored the reservation, a mount needs no `--restore-reservation`.

**Attacks.** The first case was run again, and is gone. Ten repairs over killed hosts with timed fencing each ended well
at the first try, and the hosts mounted again.
