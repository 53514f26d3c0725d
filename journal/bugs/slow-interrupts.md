# A QEMU stopped the heartbeat with eventfds that blocked briefly

Broken: P12. Fixed. Found by the review of c8361e0.

**How it showed.** A QEMU filled the counter of each of 255 rings, and emptied it after 30 ms. Its host was taken over.

**Cause.** The core wrote to those eventfds, and the watchdog ends only a write that blocks for longer.

**Fix.** Only a ring's worker sends its interrupts, also the one at its start. A counter that is found full counts as jammed, so
that the worker is not held either.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_slow_interrupts_do_not_stop_the_heartbeat` sees the slot stand
still without the fix.

**Cost.** One more system call for each interrupt.

**Attacks.** By reading, only a worker writes to an eventfd. A counter that is filled between the look and the write could still
hold it briefly; that was not tried. The test's 255 rings take about 10 s to start on a busy machine.
