# A QEMU stops the heartbeat by sharing memory that it is punching

Broken: P12. Open. Found by a tester.

**How it showed.** A QEMU with no privilege mapped a file 900 times, punched it from a starved process, and shared it through its
socket. The host's slot stood still for as long as it liked.

**Cause.** The core maps the file, and waits for a lock of the file's that the punch holds. Meanwhile it has the daemon's whole
address space locked.

**Fix.** None has been tried. Another thread would stop the core at its next page fault. Guests' memory would have to be mapped
by another process than the heartbeat's.

**Test.** In `tests/known/test_known_tenants.py`, `test_memory_that_is_shared_during_a_slow_punch_does_not_stop_the_heartbeat` is
expected to fail.

**Cost.** None.

**Attacks.** None yet.
