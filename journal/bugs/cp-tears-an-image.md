# `atsfs cp` succeeded with a torn copy

Broken: a copy is what the source held at one moment. Fixed. Found by the review of c8361e0.

**How it showed.** A program with no locks wrote an image through a file export, or through a descriptor that was open while a
peer resized it. `atsfs cp` on that host exited with 0, and the copy's last block was newer than its first.

**Cause.** The kernel's read lease spared the second reading. It knows only of one inode, and one of our files can have several.

**Fix.** The daemon says who has the file open for writing, by the attribute `system.atsfs.writers`, which is never stored.
The lease counts only if nobody has. A guest's image is refused at once.

**Test.** `test_cp_fails_if_the_source_is_written_through_another_inode` and `test_cp_does_not_copy_the_image_of_a_guest_with_no_locks`
in `tests/operations/test_copy_and_grow.py`. Without the fix each copy succeeds.

**Cost.** A copy beside a writer, or from a daemon of an older version, reads twice. It waits up to a second for a close.

**Attacks.** Once the daemon had said that nobody writes, new writers came through an export: with no lock, with a `flock`, and as
QEMU. Each was refused while the copy's lock was held. Nothing was found.
