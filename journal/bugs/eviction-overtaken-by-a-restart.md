# An eviction that a restart overtook was reported as done

The host kept its images, though `atsfs evict` said that they could be started anywhere. **Fixed for one restart, with a slot free.** Found by a tester.

**How it showed.** The host's daemon restarted between the evicting host's read of the slots and its first write.

**Cause.** The eviction waited only for the lives that it had seen to end. The next life had ended one, and inherited its
leases.

**Fix.** It fails, and says to evict again, if a life that it had not seen has recovered a victim as a restart. It cannot
tell once that slot has been taken again: by a second restart meanwhile, or by the first if no other slot was free. That stays open:
an evicted host rejoins in its own slot too, so a slot that is taken again proves nothing.

**Test.** `test_an_eviction_that_a_restart_overtakes_says_so`. Without the fix the command succeeds.
`test_an_eviction_that_two_restarts_overtake_is_not_called_done` is expected to fail.

**Cost.** None.

**Attacks.** Twelve evictions began 0 to 66 ms after a next daemon was started. Each succeeded, and a peer could then write the image.
No new way was found.
