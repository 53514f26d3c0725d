# The referee blamed the reset of a second mending, after a read error had ended the first

A false alarm of the simulation. Open: D443.

**Found by.** Seed 1172305422, in [a campaign of new seeds](../reviews/seeds-of-f763fdf3.md).

**How it showed.** "h0/0 reset the LUN with no cause", which would break P9.

**Cause.** h3 reset the LUN to mend a page of slots. An injected read error in a journal then ended that mending, and h0 began afresh, with a reset of its own.
`DamageExcuses::excuses_reset` allows one more reset for each fault meanwhile. But `Referee::note_failing_commands` does not add its fault to that list.

**Fix.** None was tried. To add every such fault would loosen the allowance of takeovers too, which share the list.

**Test.** Seed 1172305422 shows it in a5c2054a. It is another run now.

**Again, after an eviction.** In seed 375447163 of 8b4356e5, h1 reset the LUN to mend the slots, and was evicted 23 ms later. h2 began afresh, with its own reset.
The excuse counts lives that crashed or unmounted meanwhile, and not those that were taken over. The checker was left as it is.
