# A failed `cont` lets a source overwrite its target on the same host

Broken: that a source is refused once its target has written. Fixed. Found by a tester of the clients.

**How it showed.** After a migration within one host, with locks, to a target with `-S`, `cont` on the source failed. The target ran, wrote and
ended. A second `cont` on the source worked, and overwrote that.

**Cause.** Such a target holds byte 101 but not yet 201. So the source got 101, and was judged before anything had been written. It kept that
lock when the rest failed, and so was never judged again.

**Fix.** A QEMU that has handed over does not get byte 101 while another process has it, in a tenure whose first write would refuse that QEMU
anyway. On another host the lease does the same.

**Test.** `test_a_source_whose_cont_has_failed_once_is_judged_at_the_next`. Without the fix the second `cont` works.

**Cost.** If two guests share a disk that neither has written, one cannot go on after a save or a failed migration until the other has ended.

**Attacks.** The first case passes, and so do chains of migrations within a host, some of them given up. The cost is real: of two guests that share an unwritten disk, one could not go on after a save, as it used to.
