# An append that a thin array refused landed all the same

Broken: that an append lands or fails. Fixed. Found by a tester.

**How it showed.** The array had no space for the journal's next page, but took the data. The append got ENOSPC, its program repeated it, and once there was room the
file had it twice.

**Cause.** The new size is committed when the data is back. A record that the array refuses stays queued, and lands later.

**Fix.** A write that fails although the file has come to cover it is made again in its place until it and the size are durable, or the host is fenced (`grow`, in
src/fuse/changes.cc). QEMU still gets its ENOSPC: it repeats a write at the same offset, and a guest that is paused is better off than one that hangs. Not built: a second
record that takes the size back. A crash between the two would leave the append.

**Test.** `test_an_append_is_not_refused_once_its_size_is_committed`, in `tests/filesystem/test_ends_of_files.py`, gets ENOSPC without the fix.

**Cost.** Such a write waits for as long as the array is full, and the kernel holds its file's lock meanwhile.

**Attacks.** The append landed once after a kill, a restart and a hold, and not at all after an eviction or a stop. But a tester broke the fix as it was first made.
Made again, the append undid a later fsynced write through a file export, in 18 tries of 34. It could not be killed; an `rm` of its file then held up the whole directory on
that host; and a QEMU whose serial log it was stopped answering. After `unexport --force` it got ENOSPC and landed.
