# The referee dates the silence of a restart's second slot by its first

A false alarm of the simulation, by our own reading. Open. Found by seed 1750000265, before a later fix shifted that seed.

**How it showed.** "h2/6 took h3/10 over after 575.2 ms, and needed nothing", which would break P8.

**Cause.** A restarting daemon beat in its rescue slot, had kept another, and then waited for a reset that the array did not finish. The kept slot was
silent for 13 s, and a peer took it over. The referee keeps one time of the last heartbeat for each life, and not one for each slot.

**Fix.** None yet. The referee should date each slot's silence by that slot. Why the reset did not end was not traced.
