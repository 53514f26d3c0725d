# After one ENOSPC, a guest with no locks kept its old ticket

**Found by.** An independent check of the promises.

**How it showed.** A growing asynchronous write failed. Later the guest was saved, got `cont` and wrote. The save was then accepted, and overwrote flushed data.

**Cause.** Such a guest shows a `cont` only by a seek to the end. QEMU also seeks after a resize, so each truncate excused the next seek. But the kernel truncates to undo a write, and no seek follows that.

**Fix.** A seek is excused only after a truncate that is surely a resize: it grew the file, or QEMU is in `ftruncate` for the present size and no fallocate has failed. A failed answer or a restart of the daemon forgets the excuse, also one that an older daemon left.
Any doubt so costs a new ticket, and never keeps an old one.

**A failed attempt.** Asking only whether QEMU is in `ftruncate`. QEMU itself truncates back after a preallocation that fails, and makes no seek either.

**The other mark,** `is_yet_to_seek`, was read for the same fault, and none was found. It is set only at a process's first open of a file, and QEMU cannot use a file whose length it has not asked.

**Cost.** A guest with no locks that shrinks its disk during a migration gets a new ticket, so its target is refused.

**Test.** `tests/guests/test_undone_writes.py`.
