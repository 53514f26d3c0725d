# The simulation stuck a heartbeat's flush, and then held the takeover to P5

A false alarm of the simulation. Fixed.

**Found by.** Seed 1090306089, in [a campaign of new seeds](../reviews/seeds-of-f763fdf3.md).

**How it showed.** "h0/2 was not recovered in time". The only other host had lost the reply to a heartbeat's flush.

**Cause.** P5 needs a host whose heartbeats finish, so the stuck command must not be a heartbeat's. `may_hold_up_heartbeat` spares flushes only if the array lacks FUA.
This one had it, yet its hosts flushed after every change. By reading, it was a `terse` array, which has no page that would tell them.
The host gave the command up after 120 s, as it does any forgotten one, and ended the takeover 0.1 s later.

**Fix.** The tripwire spares flushes on a `terse` array too.

**Test.** None is kept, since that seed is another run now.
