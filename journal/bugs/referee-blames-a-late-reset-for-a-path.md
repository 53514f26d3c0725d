# The referee blamed the late reset that ended a vanished path's commands

A false alarm of the simulation. Open: D446.

**Found by.** Seed 275447702 of 8b4356e5, in [a campaign of new seeds](../reviews/seeds-of-0.4.md). [An earlier campaign](../reviews/seeds-with-clones-and-mending.md) met the like twice.

**How it showed.** "h1/1 reset the LUN with no cause", which would break P9.

**Cause.** h1's only path vanished while the array held its commands. Its new path came up at 11.15 s, and preempted the old one at 11.24 s. With no verdict that takes a reset (D35).
A mender's reset ended only at 11.60 s, and h1's came at 12.04 s. `Referee::check_reset` allows one second after a host's fault, which leaves out a slow login and the wait at the reset board.

**Fix.** None was tried. A longer allowance would excuse needless resets too. The referee should know which sessions are in doubt.

**Test.** That seed shows it in that commit. Without that one objection it passes every check.
