# stat showed a size from before a peer's fsync

Broken: P10, by which `stat` shows every size that was fsynced. Fixed. Found by the check of the promises.

**How it showed.** While other programs on its host opened each new file, 11 of 1,084 calls were behind.

**Cause.** A lookup of a file that is not open here skips the writer's journal. Its size was yet dated by its arrival, so it
overtook the true one of a `stat` that had begun earlier. So could a `chmod`'s.

**Fix.** With no lease, a lookup can outdate a node or make one, but gives none that exists a size or a date. Nor does a change of
the attributes of a file that is not open here.

**Test.** `test_a_stat_that_is_overtaken_has_the_size_that_a_peer_has_fsynced`, in `tests/filesystem/test_ends_of_files.py`, gets 0
without the fix.

**Cost.** None.

**Attacks.** 1,900 calls beside lookups and changes of mode, with 34 restarts, found nothing.
