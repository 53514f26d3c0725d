# A QEMU made the daemon take any amount of locked memory

Broken: no QEMU takes an unbounded share of memory. Fixed. Found by the review of c8361e0.

**How it showed.** It shrank a region of 1 TiB, and read holes into it. The daemon grew by 1 GiB a second.

**Cause.** The handler of SIGBUS puts memory of our own in the region's place, and reads went on filling that.

**Fix.** Once a region is lost, no ring takes a request and no copy goes on. A lost dirty log is no longer marked. Pages of a
sparse file that has not shrunk are the guest's, but Linux charges them to whoever touches them first, and honest guests read
into such pages too. That is a known issue.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_reads_into_shrunk_memory_do_not_grow_the_daemon` sees it grow by
128 MiB without the fix.

**Cost.** None.

**Attacks.** By reading only: after a loss, the requests that are running may each touch a little more, and a new table unmaps
that. The test fails with the earlier program.
