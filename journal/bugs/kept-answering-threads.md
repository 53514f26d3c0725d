# 128 users who kept reading left the next with no answer

Broken: P12, in plain use. Fixed. Found by a tester. It came with [the fix for locked pages](locked-page.md).

**How it showed.** Each guest had a user of its own, and read twice a second. The reads of the 129th, and root's, waited for ever.

**Cause.** An answering thread belonged to one user until it had been idle for 10 s. A user's eight took turns, so none ever was.

**Fix.** The threads are one pool. What is bounded for each user is the answers that are being sent.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_many_users_who_keep_reading_leave_a_thread_for_the_next` finds a
thread for each user without the fix.

**Cost.** None was measured.

**Attacks.** Its test passes, and counts 500 new threads without the fix. The pool was read for a lost wake-up, and none was
found. No new load was tried.
