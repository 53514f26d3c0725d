# A reset that cut a login short led to another

A delay (P9). Open: D441.

**Found by.** Seed 3300458, in [a campaign of new seeds](../reviews/seeds-of-f763fdf3.md).

**How it showed.** "h1/1 reset the LUN with no cause", 2.9 s after the array had come back from a loss of power.

**Cause.** A takeover's reset ended, in silence, the commands by which h1's three paths were coming up. `LinkKeeper::is_to_blame` takes news of a reset for proof that another path worked, and so blamed all three.
They logged in again together. The first to come up preempted another, which was at its last reads, since a write from before the outage was still in doubt there. With no verdict, that takes a reset.
The 30 s that `PathSet::head_start_of_login` gives a login after a reset count from the loss of the write, which was 84 s earlier.

**Fix.** None was tried. That blame is what lets [a host give up a dead port between others' resets](dead-port-between-resets.md), so it cannot simply go.

**Test.** Seed 3300458 shows it in a5c2054a. It is another run now. It was not shown on real processes.
