# The death of a ring proxy gave up a live guest's lease

Broken: a kill costs only time. Fixed before any release. Found by an independent test of [the proxies](../tenants-apart.md).

**How it showed.** After `atsfs-rings` was killed, a peer could write a paused guest's disk, and a second start took a running guest's.
A kill at a switchover lost the migrating guest.

**Cause.** The connection ended with its proxy, and the export took that for the end of the guest.

**Fix.** The connection goes back to its saved state, and goes on with another proxy, as it does with another daemon. QEMU sees
nothing. A proxy that cannot be started is tried again each second.

**Test.** `tests/guests/test_killed_ring_proxy.py`.

**Cost.** The guest waits for a second.
