# A resumed file kept a size of 64 TiB, and a guest lost flushed writes

Broken: P1, and that a resumed guest notices nothing. Fixed. Found by the review of c8361e0.

**How it showed.** A guest with `aio=native` on a qcow2 image was fenced and resumed. A `stat` came while a growing write waited.
That write was flushed, and read back as zeros, and the next write that failed cut it off the image. With no race at all, appends
failed with `EFBIG`, before the resume and after it, and `qemu-img info -U` of a busy image said 64 TiB.

**Cause.** A suspended file is given a size past every read, so that asynchronous reads reach us and get their error. Nothing took
that back. The kernel took growing writes for overwrites, and so did not follow them with its size, which a `stat` had meanwhile
brought down. Its truncate after a failed write went back to that size, and we trusted it. A size that is too great after a shrink
did the same.

**Fix.** The false size stays, since without it a fenced host answers "end of file". It is taken back at a resume and at an open:
a child makes the kernel ask, and looks at what it has kept. On the mount the child finds the inode by a secret name that is too long for
any file. That can fail, as when busy reads make the kernel drop every answer, and a write may have been placed before it. So
safety rests on two other rules, for any inode whose size may have been too great. The kernel is told the size before a write
beyond it is answered. And a truncate that could be the kernel's own is asked for again. An append at the false end gets its
handle's error, or `EINTR` once.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_a_stat_hides_no_write_of_a_resumed_guest` reads the wrong bytes
without the fix, `test_a_resume_takes_the_false_size_back` gets `EFBIG`, and so does
`test_a_fenced_file_has_no_end_and_refuses_an_append_as_any_write`.
`test_the_kernels_size_follows_a_write_that_it_did_not_wait_for` has a twin without its guard. `test_random_sizes.py` mixes all
such calls against a model.

**Cost.** A child for each resumed file, for which the resume waits up to 2 s. After a resume or a peer's shrink, each growing
write through that inode costs a notice, until the file is truncated through it. A resumed program's `ftruncate` that takes back
such growth [can get `EINTR`](truncate-after-a-fence.md). The saved state has a new version.

**Attacks.** A guest with four busy disks had its true sizes after a resume, on the mount and on held exports, and 24 seeds of the
model passed. The fix itself had three defects. The name that finds an inode let a guest with a virtiofs share open any file in use.
A write's notice could land after a truncate, so that the next append left a gap. And the `EINTR` failed a resumed QEMU's `commit`,
and a new program's `truncate` after a fence with no resume.
Each has its own file: [the name](long-name.md), [the notice](late-notice.md) and [the truncates](truncate-after-a-fence.md).
