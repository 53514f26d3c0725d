# A guest with no locks was resumed over a write by another program on its host

Broken: that a resume refuses a guest whose disk another process has written. Fixed. Found by the review of c8361e0.

**How it showed.** The guest had only read its qcow2 disk. After a takeover qemu-io wrote it on the same host. The guest was
resumed, and its old tables destroyed that write.

**Cause.** A resume looked for writes only under a handle that held a lease.

**Fix.** A handle now notes the last writer at its open, and a guest is refused for any later one, other than the other
host's hold that it found then, which may be its source's.

**Test.** `test_a_guest_without_locks_is_not_resumed_over_a_write_on_its_own_host`. It fails on the programs of 798fa8f.

**Cost.** None.

**Attacks.** Guests that had not written since they arrived, and linked clones whose backing image others had opened
meanwhile, were still resumed. One whose disk a peer had written was refused.
