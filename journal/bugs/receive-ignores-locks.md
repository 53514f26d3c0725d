# `receive` changed an image under a lock

Fixed. It was a lead from a test of backups.

**How it showed.** A program held `flock`, or a shared `fcntl` lock, and the image changed under it.

**Cause.** `receive` looked only at QEMU's bytes.

**Fix.** On a volume it takes both kinds of lock. Elsewhere it looks for them before the stream and again before its first change, since its descriptor there only reads.

**Cost.** `flock IMAGE atsfs receive IMAGE` is refused; lock another file.

**Test.** `test_a_receive_changes_nothing_under_a_lock`.
