# Sessions on demand took the LUN's last key, and no host could mount

**Found by.** An independent test, before any release. On a LUN of 183 keys, 18 of 23 hosts were busy for a second. They took every key, none was refused, and a 24th could not mount until the load had been over for ten minutes.

**Cause.** While the limit is unknown, the first host shows that there is room by taking all of its own keys for a moment. An idle one had all that it wanted already, so it tried nothing.

**Fix.** Until the limit is known, a session on demand is open only within the share of the assumed limit.

**Not chosen.** The first host could open its sessions on demand for each try. An idle host would then log in five times whenever a peer became busy.

**Cost.** Over 18 hosts get fewer than nine sessions, and over 33 get four, unless `max-keys` is set or the limit has been met.

**Test.** `ExtraSessions.ThoseOnDemandKeepToTheAssumedShareUntilTheLimitIsKnown`.
