# The slot that a restart keeps fell silent, and the referee dated that wrongly

Broken: P8. Fixed. Found by seed 1750000265, before a later fix shifted that seed. We first took it for a false alarm.

**How it showed.** "h2/6 took h3/10 over after 575.2 ms, and needed nothing". With the referee mended, the same run said that h3/10 was fenced though it was well.

**Cause.** With every slot taken, a restarting daemon beats in a rescue slot and keeps its predecessor's. This one then waited for a reset, which waited for a slow
abort. The kept slot was silent for the stale window, a peer took it over, and the two slots have one key. The referee kept one time of the last heartbeat for each
life, and not one for each slot, so it blamed the peer.

**Fix.** The daemon rewrites the kept slot after each of its heartbeats, until it moves in. The referee dates each slot's silence by that slot.

**Test.** `a_slow_restart_is_not_taken_over_for_the_slot_that_it_keeps`, which breaks P8 without the guard `kept_slot_beats`. On the code of that day, the seed is green with both changes.

**Cost.** A read and a CAW for each heartbeat of such a restart.

**Attacks.** On real processes with every slot taken, each of a restart's two claims of a lease was delayed by 8 s, with a stale window of 3 s. Nobody was taken over, and the open file went on.
Before the fix, the second delay fenced the host. Nothing was found.
