# A restart beside a bad lock record lost its locks

An independent check of the promises found it. A peer got the lock, and its holder got `EIO`.

**Cause.** The new life waited for the mending, which waited for the end of the old life. Then nobody answered for those locks.

**Fix.** The new life does not wait, and answers for the locks that it has inherited. It gives them up if the mended record shows a rival.

**A failed attempt.** The first fix gave up after three quick reads, and so lost locks to a stumble of the array. It could also answer a peer before it had inherited, and hung in a rescue slot. An independent test found all three (`tests/guests/test_restart_in_a_mending.py`).

**Cost.** Such a restart takes three heartbeats longer.

**Test.** `test_a_lock_outlasts_a_restart_beside_its_bad_record`.
