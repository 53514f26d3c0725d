# A QEMU stops the heartbeat by sharing memory that it is punching

Broken: P12. Fixed. Found by a tester.

**How it showed.** A QEMU with no privilege mapped a file 900 times, punched it from a starved process, and shared it through its
socket. The host's slot stood still for as long as it liked.

**Cause.** The core maps the file, and waits for a lock of the file's that the punch holds. Meanwhile it has the daemon's whole
address space locked.

**Fix.** [A process for each connection](../tenants-apart.md) maps the memory. Another thread would have stopped the core at its
next page fault.

**Test.** In `tests/filesystem/test_ring_proxies.py`, `test_memory_that_is_shared_during_a_slow_punch_does_not_stop_the_heartbeat`.

**Cost.** A busy guest on a socket is slower. That entry has the figures.
