# An asynchronous read at the old end of a file finds nothing

Broken: P10. Open, and no fix is possible in a FUSE daemon. Found by the review of c8361e0.

**How it showed.** A host's daemon was paused while a peer appended. Long after, an AIO read at the old end returned 0.

**Cause.** `fuse_direct_IO` (fs/fuse/file.c) returns 0 for a read at or beyond `i_size`, before it sends anything, and whatever was negotiated. Every asynchronous direct read goes through it.

**Fix.** None beyond [telling the kernel twice a second](../page-cache.md#the-size-is-a-cache-too). Only a size that is already great enough brings the read to us, and there are two ways to have one.

- *Raise it before the peer's growth is answered.* The writer would wait for every host that has the file open, and for a paused one until its takeover. The keeper cannot stand in: it has no way to the array.
- *Keep a false size, as for a fenced file.* The kernel takes `i_size` from each answer to `stat`, which must be true, so the next `fstat` undoes it. And it places appends and
  undoes failed writes by that size, which [once cost a guest its data](false-size-after-a-resume.md).

**What failed.** A descriptor without `FOPEN_DIRECT_IO` has the kernel ask for the size before each read. [That was built](../patches/locked-pages-and-asking-reads.patch) for those that are opened with `O_RDONLY | O_DIRECT`, by anything but QEMU, and run on Linux 7.3.

- It cures the test's case: the read waited for the paused daemon, and then gave the 4,096 new bytes.
- A descriptor with `O_RDWR`, or without `O_DIRECT`, still read nothing. To give them the same would send their writes or reads through the cache.
- While such a reader had the file open, 16 parallel writes of another program took turns: 3.2 s for 0.2, with the array at 200 ms. So whoever may read a guest's disk could slow it so, and a write that waits would hold up all the others.
- A shared mapping of that descriptor was no longer refused, and no host keeps one coherent.

So it cures one case of three, and brings a new harm between users. Not kept. To drop `FUSE_ASYNC_DIO` changed nothing.

**Test.** `test_an_asynchronous_read_finds_what_a_peer_has_appended` is expected to fail.

**Cost.** None.

**Attacks.** None yet.
