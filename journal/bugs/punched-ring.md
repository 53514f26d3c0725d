# A QEMU stopped the heartbeat by punching a hole in its ring

Broken: P12. Fixed. Found by the review of c8361e0.

**How it showed.** The core waited in a page fault for a punch whose thread was starved, and its host was taken over.

**Cause.** On a host with no swap the core touched guests' memory. A sealed memfd was believed never to block.

**Fix.** What [hosts with swap](../swapped-guests.md) did is now the only way. Lending a guest's pages to the array's connection
is gone, and so is the pool's moving of rings. That left the guests of the same worker waiting (T3), until each guest's
memory got [a process of its own](../tenants-apart.md).

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_slow_punch_in_a_ring_does_not_stop_the_heartbeat` sees the slot
stand still without the fix. `test_a_slow_punch_in_a_ring_holds_up_no_other_guest` shows T3.

**Cost.** What that entry measured: a first write takes about 1.1 ms in place of 0.7, and all data is copied. A quiet ring may
share a worker with a busy one.

**Attacks.** The heartbeat can still be stopped: a QEMU that shared the file which it was punching kept the core in `mmap` for 72
s. Stopping 64 idle rings took 94 ms in place of 6 on a busy machine, since each message fetched every ring from its worker. 279
restarts under checked reads and writes, with no workers or three, and 174 of them under a sanitizer, showed nothing.
