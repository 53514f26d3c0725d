# A write that fails for space has made its first part

Broken: that an append lands or fails. Fixed. Found by the tester of clients and connectors.

**How it showed.** On a full volume an append across the border of a MiB returned ENOSPC, and not a short count. It was
repeated, and the file had its first part twice. That is the write at which any appender meets a full volume.

**Cause.** `Content::write` (src/map/content.cc) writes the pieces that fit, which grow the file, and returns only the
starved piece's error. `write_checked` (src/fuse/changes.cc) passes that on.

**Fix.** A write of up to a MiB, which is the most that the mount or a file export is sent, gets all its blocks before it
sends anything. The kernel gives a longer one a short count.

**Test.** `test_an_append_that_fails_leaves_nothing` and `test_a_write_into_holes_that_fails_leaves_nothing`, in
`tests/filesystem/test_ends_of_files.py`, find five bytes without the fix.

**Cost.** A write that is refused may keep one zeroed block. A socket's write of over 1 MiB locks each block apart.

**Attacks.** On a full volume, a byte model found nothing foreign after ENOSPC. But an append that a thin array refuses also
gets ENOSPC, and the file grows by zeros, which the next append then follows: at all three lengths that were tried, as before
the fix. That is [fixed](refused-append-leaves-zeros.md).
