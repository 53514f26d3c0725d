# A lone reset was awaited for ever

An independent reading gave the lead, and a unit test showed it.

**Cause.** Only a second caller gave up on a reset that the array had forgotten.

**Fix.** It is sent again in a new session after two minutes, and after twice as long each further time.

**Test.** `Reset.IsSentAgainAlthoughNobodyElseAsksForOne`.

**Cost.** None is known, and none was measured.
