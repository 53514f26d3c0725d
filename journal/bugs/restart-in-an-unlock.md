# After a restart in an unlock, the next holder could not write

Broken: that data follows a lock, and that a restart only delays calls. Fixed. Found by a tester of the core.

**How it showed.** In two ways, each with a daemon that was killed in an unlock.
- The unlock was waiting behind another process's `F_GETLK`. A peer got the lock, and `EBUSY` for every write until the first
  program closed the file.
- The release was slow. The next daemon answered the unlock at once, and a migration's target was refused its lock.

**Cause.** The lock left the kept table before the turn ended. So the next daemon adopted a lease with no lock, and the repeated
unlock had nothing to change. And until all services have started, the adoption itself holds each lease, so no unlock could
give it up.

**Fix.** An unlock waits until the adoption has let go of its file, ends the turn, and only then changes the table. A repeated
close does so even if its locks have gone. A socket's switchover was tried too, and needs no change: it came only after the start.

Nobody waits for the last close of a file, so a `flock` that ends by that, in a restart, may still reach a peer before the
lease does. The peer's write waits 2 s for that.

**Test.** tests/filesystem/test_replayed_unlocks.py. Without the fix two fail with `EBUSY`, and one with `EAGAIN`. The repeated
close has no test of its own.

**Cost.** An unlock after a write copies the file's table of locks. A waiter on the same host is woken after the release, for
which it had to wait anyway.

**Attacks.** Both first cases pass. Eight processes on two hosts counted under `flock` and POSIX locks, ended by an unlock or by a close, through
110 kills of the daemons: 13,108 turns, none lost, no error, and none took a second. With no restart they were no slower than before the fix.
A `flock` that was closed while the daemon was down, or whose release was cut, did not reach a peer before a lease that took 3 s. That was
one run of each, so the race is not ruled out. The check of the promises held for 99 migrations through 98 restarts.
