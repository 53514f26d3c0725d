# Two seeds reset the LUN with no cause

A delay, or a fault of the referee. Open. Found by seeds 534013040 and 1534006393, in a campaign of new seeds.

**How it showed.** The referee found a reset that neither a fault on its sender's paths nor a takeover's allowance explains. Both seeds are of the ranges with slow zeroing.

**Cause.** Not found.

**Fix.** None was tried.

**Test.** `test_every_reset_has_a_cause`, which is expected to fail. It is those seeds, so a change of the core's timing can make it miss.
