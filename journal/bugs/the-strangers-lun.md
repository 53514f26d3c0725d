# `qualify` and `format` wrote to another LUN than they had looked at

**Found by.** An independent reading of the code against what arrays do.

**How it showed.** An array showed unknown names a default LUN under the same number. `qualify` found that one blank, and overwrote 32 MiB of the
host's own. `format` formatted the default one. A placeholder in its place stopped every mount.

**Cause.** `NAME:observer` and `NAME:pathN` counted as admitted if they saw any disk. A map's WWID was never compared.

**Fix.** Before a path uses a further name, it logs in as `NAME` with an unused ISID and asks what that is shown. If the look fails, so does the path.
The answer must have the map's WWID. `qualify` checks the LUN at each login, as a Device does. The notice that the list of LUNs has changed now ends
a session, so that the next login checks again.

A target may also drop the high byte of a LUN's number, as SPDK was read to do, and take LUN 300 for 44. So a number from 256 to 16,383 must be in
REPORT LUNS as it is given. Only the refusal is tested, as the simulated array has no such LUN.

**What was rejected.** To look once for each program saves a login for each session. But the answer would have to reach every place that makes a
path, and portals may differ. To trust the further name when the look fails would be a guess.

**What remains.** If an array swaps a live session's LUN, the commands behind the one that gets the notice go to the new LUN.

**Test.** `test_nothing_goes_to_the_lun_that_strangers_are_shown`, `test_qualify_looks_at_the_hosts_own_lun`,
`IscsiPath.RefusesALunThatTheKernelKnowsByAnotherName`.
