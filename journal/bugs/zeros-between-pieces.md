# A reader got zeros inside an asynchronous write that grew a file

Broken: that ordinary programs get no wrong answer. Fixed. Found by reading, with [zeros at the end of a file](zeros-in-a-growing-file.md).

**How it showed.** The first MiB of such a write waited for a reader, the lease or space. The second landed and moved the size, and the first read as zeros.

**Cause.** The kernel sends all pieces at once. `Content` moves the size in the order in which writes have their locks and blocks, which is not the kernel's.

**Fix.** A write that begins beyond the end, just where one that is under way will end, waits for that one and fails with it (`grow_in_turn`, in
src/fuse/changes.cc). It holds no range lock meanwhile, so it gets `EBUSY` if a truncate through another inode has come between. Such writes keep the kernel's order from the reading threads to there, QEMU's too. It goes for appends through
two inodes as well, so that the second leaves no gap if the first fails. A piece that comes only after the one before it has failed is still made: the whole call
fails then, and the kernel truncates the file, [though not always far enough](failed-piece-leaves-zeros.md).

**Test.** `test_no_piece_of_an_asynchronous_write_overtakes_one_that_waits`, in `tests/filesystem/test_several_inodes.py`, sees the size move without the fix.

**Cost.** An asynchronous write that grows a file has one MiB under way, as a synchronous one has. Appends through several inodes no longer overlap.

**Attacks.** Nothing was found. `qemu-img convert` to qcow2, raw and VMDK, and writes of 4 MiB that grew a qcow2 by native AIO and by io_uring, read back right on a peer.
With 2 ms added to each command those writes took twice as long as before, and the conversions up to a tenth longer, in one run of each.
