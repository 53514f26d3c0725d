# An asynchronous append can pass for its own thread's plain write

Broken: that an append lands at the true end. Open. Found by reading.

**How it showed.** It never has. It takes [two races in the kernel](../appends.md#traps-on-the-way) at once, a thousand requests out, and a plain write of the very same bytes to the very same place, by the same thread.

**Cause.** The append is held back in the kernel's background queue, having let go of the inode's lock. The plain write overtakes it and is asked for again. The append then arrives, and is taken for that repetition.

**Fix.** None. The two requests are equal in every field: `fuse_write_flags` (fs/fuse/file.c) passes on the descriptor's flags and not `IOCB_APPEND`, and `flush_bg_queue` (fs/fuse/dev.c) numbers a request only as it leaves that queue. So whichever
repetition a rule accepts may be the append, and asking twice does not help. That leaves accepting none while something may be held back. Not built:

- *Refuse for as long as the crowd lasts.* On a busy host every such plain write would then fail or spin, to prevent what nobody has provoked.
- *Send a background request of our own, and wait until it has come through.* That would be exact. But only a child's calls on the mount can make one, the write would wait behind every capped guest's queue with its inode locked,
  and no test could show that it works.

**Test.** None.

**Cost.** None.

**Attacks.** None yet.
