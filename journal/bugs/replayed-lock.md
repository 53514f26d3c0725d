# A replayed lock of byte 101 ignored another host's lock

Broken: locks exclude across hosts. Fixed. Found by the review of c8361e0.

**How it showed.** A program on a peer held an exclusive lock over QEMU's bytes. The daemon died after it had taken the lease for a
guest's lock, and before it had read the file's locks. The next daemon granted the lock.

**Cause.** The check was made only if the request raised the handle's access, and the dead daemon had raised that already.

**Fix.** What the opening had before is judged by its locks, which change last.

Every other kind of request was read for the same. A replayed create skipped two more steps: it was not marked as open for writing if its daemon
died just after saving the opening, and it was never held to its user's quota of openings. Both are mended, with no test. A socket's messages and
requests are parsed anew by the same code, and nothing was found there.

**Test.** `test_a_guests_lock_still_meets_another_hosts`, in `tests/filesystem/test_replayed_requests.py`. Without the fix the lock is granted.

**Cost.** None.

**Attacks.** In the same run as [the truncates](replayed-ftruncate.md), programs sought the end and then locked and unlocked byte
101, through 209 kills. None was refused. No peer held a lock in that run.
