# A copy is consistent, or fails

**Result.** `atsfs cp` reads its source twice and compares, unless the kernel's read lease shows that nobody wrote. If the source
changed, the copy fails. This holds.

**The problem.** `atsfs cp` took the lock that QEMU takes on a backing file, and trusted it. On atsfs that
keeps out other hosts, exports and later writers, but not a program on the same host that already has the
writer lease. On any other source it keeps out only QEMU. A test holds the copy half way and changes the
source's first and last block. Six kinds of writer each got a torn copy, and exit code 0.

## What can vouch for a copy

| | Misses | Costs |
|---|---|---|
| The file's time and size | A writer through a mapping, one that sets the time back, and a block device written from elsewhere: four of the test's six | nothing |
| The kernel's read lease | Writers on other machines. It is granted only to the owner or root, for a regular file that nobody has open for writing | nothing |
| A second reading that gives the same digest | A writer that puts back the very same bytes between our two reads of each block that it changed | all data is read twice |

So the second reading is the rule, and the lease is the way to be spared it, on the filesystems where every
writer passes through this kernel: the common local ones, and atsfs under the lock, if the daemon
[knows of no writer](bugs/cp-tears-an-image.md) either. A program that opens the
source for writing breaks the lease, waits up to 200 ms, and only brings the second reading back. Time and size
are watched as well, so that a copy of terabytes fails early.

The kernel's cache is dropped before each reading, or both could come from memory while another machine
writes a shared LUN. The test writes a loop device's file from below for that.

**Not chosen:** to refuse a reader lease while another descriptor on the host has written. That would cover only
atsfs, and would change what QEMU meets while it moves its locks from one descriptor to another.
