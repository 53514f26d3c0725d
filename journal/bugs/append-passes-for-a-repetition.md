# An asynchronous append can pass for its own thread's plain write

Broken: that an append lands at the true end. Fixed. Found by reading.

**How it showed.** It never has. It takes [two races in the kernel](../appends.md#traps-on-the-way) at once, a thousand requests out, and a plain write of the very same bytes to the very same place, by the same thread.

**Cause.** The append is held back in the kernel's background queue, having let go of the inode's lock. The plain write overtakes it and is asked for again. The append then arrives, and is taken for that repetition.

**Fix.** The two requests are equal in every field: `fuse_write_flags` (fs/fuse/file.c) passes on the descriptor's flags and not `IOCB_APPEND`, and `flush_bg_queue` (fs/fuse/dev.c) numbers a request only as it leaves that queue. So whichever
repetition a rule accepts may be the append, and asking twice does not help. That leaves accepting none while something may be held back.
So a doubtful write that comes in a crowd gets `EINTR` and is not remembered. Its repetitions get the same, 10 ms apart, until one comes in turn. After 10 s the answer is `EBUSY`. Not built:

- *`EBUSY` for every doubtful write, until a lock, a seek or an open.* It would delete the matching of bytes. But it fails programs that work today on every quiet host, and a lock
  cannot end it safely: that holds no lock of the kernel's, so an append that was placed before it can still arrive.
- *Send a background request of our own, and wait until it has come through.* That would be exact. But only a child's calls on the mount can make one, the write would wait behind every capped guest's queue with its inode locked,
  and no test could show that it works.

**Test.** `test_in_a_crowd_the_next_write_of_the_same_bytes_is_no_repetition`. It cannot provoke the two races, so it sends the request that they would make.

**Cost.** In a crowd, a write beyond the old end through a descriptor that was open while a peer grew the file waits, or fails. QEMU is exempt.
