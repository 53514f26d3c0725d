# Truncates failed with EINTR after a fence

Broken: that a resumed guest notices nothing, and that new programs work after a rejoin. Fixed for those, and open for the
descriptors of other resumed programs. Found by the tester of the fixes to sizes and rights.

**How it showed.** A resumed QEMU could neither commit an overlay nor shrink a disk. `truncate -s` failed on a file that had been
open at a fence long before.

**Cause.** An inode that had had [a false size](false-size-after-a-resume.md) stayed in doubt until it was truncated, and each
truncate that cut off later growth was taken for the kernel's undoing of a failed write.

**Fix.** The doubt ends at an open for writing if the inode has no other opening that can write. Otherwise that opening's truncates are trusted
below the size that the kernel was sure to have at the open, since an undoing comes through the descriptor of its write. QEMU's
are trusted unless we have failed a write through that inode, since it passes no bad pointers. Another program's write can fail
without our hearing of it. To trust all below the size that the kernel has now would be wrong: a notice can land between the start
of such a write and its undoing. So that case is a known issue.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_a_resumed_guest_shrinks_its_image`,
`test_a_new_program_truncates_a_resumed_file` and `test_a_new_program_truncates_a_file_that_was_open_at_a_fence` get `EINTR`
without the fix.

**Cost.** At most one notice, at an open of a resumed file. QEMU, known by its executable, is believed to pass no bad pointers.

**Attacks.** A resumed QEMU committed an overlay and shrank a disk. About 15,000 writes with bad pointers, through resumed and new
descriptors, cut nothing off. But while a reader from before a fence stayed open, resumed or not, a new program's `ftruncate` of its
own growth still got `EINTR`. Readers no longer count: `test_an_old_reader_does_not_cost_a_new_program_its_truncate`.

**Why the rest stays open.** By reading fs/fuse. `fuse_do_truncate` (file.c) sends the size that the kernel had a moment before, with `ATTR_SIZE | ATTR_FILE`. `ftruncate` adds the
times, but `update_mtime` (dir.c) strikes them out for just that pair, so the two requests are equal, down to the thread and the lock owner. No bound holds on how long before that
size was read, and the write that failed need not have reached us. So a program's own truncate to a size that the kernel may have had cannot be told from one that would cut
off an acknowledged write, except by asking again. Not built:

- *Mount with a write-back cache,* which keeps the times in. The kernel then ignores every size that we give it.
- *Trust a truncate that follows a `getxattr` of `security.capability`,* which `do_truncate` (fs/open.c) asks for and the undoing does not. A truncate that fails after that question leaves
  the sign standing, and a kernel that asked it before direct writes too would have every undoing trusted. That would risk data to spare a retry.
- *End the doubt at the resume,* by a child's call that takes the inode's lock. A held write has that lock, and a crowd can keep an earlier write back for any time, so the doubt would still be needed.
