# A delete failed the reads that were under way on its own host

Broken: a file that is deleted on the host that has it open lives until it is closed. Fixed. Found by the tester of the core.

**How it showed.** A read with no lease that outlasted an `rm`, or an `mv` over its file, got `ESTALE` or a short count.

**Cause.** The check that follows such a read took any file with no name for one that a peer had deleted.

**Fix.** That only makes the view untrue. The next attempt reads under the orphan's lease, or finds the file gone.

**Test.** `test_a_read_outlives_a_delete_on_its_own_host` in `tests/filesystem/test_reads_under_way.py`. Without the fix it gets `ESTALE`.

**Cost.** One more read before a true `ESTALE`.

**Attacks.** Three threads read a file across 120 deletes and renames over it. With the 60 on their own host all 4,256 reads were
whole and right. With a peer's they got a short count or `ESTALE`, as before, and never a wrong byte.
