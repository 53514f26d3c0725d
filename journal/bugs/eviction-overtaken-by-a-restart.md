# An eviction that a restart overtook was reported as done

The host kept its images, though `atsfs evict` said that they could be started anywhere. **Fixed.** Found by a tester.

**How it showed.** The host's daemon restarted between the evicting host's read of the slots and its first write.

**Cause.** The eviction waited only for the lives that it had seen to end. The next life had ended one, and inherited its
leases.

**Fix.** It fails, and says to evict again, if a life that it had not seen has recovered a victim as a restart. A slot that has been taken again, by a
second restart or for want of another, proves nothing, since an evicted host rejoins in its own slot too. Then the victim's event says how
it ended. If that is missing too, the command fails, unless no life of that name is mounted.

**Test.** `test_an_eviction_that_a_restart_overtakes_says_so` and `test_so_does_one_whose_victims_slot_has_been_taken_again`. Without the fix
the command succeeds. The rightful case is `test_but_one_that_another_eviction_and_a_rejoin_overtake_is_done`.

**Cost.** Two reads, if the slot has been taken again.

**Attacks.** Twelve evictions began 0 to 66 ms after a next daemon was started. Each succeeded, and a peer could then write the image.
No new way was found. The use of the event was read and its tests were run, and nothing was found.
