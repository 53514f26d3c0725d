# A name stayed locked after damage

Seed 1573801810 found it. No other host could delete a file for as long as its creator stayed mounted.

**Cause.** The unlock had met damage that could not be mended at once. Only errors of the array were tried again.

**Fix.** A host that mends also tries again after damage, once a heartbeat.

**Test.** `a_name_whose_unlock_met_damage_is_unlocked_later`.

**Cost.** None is known, and none was measured.
