# The simulation's checker mistook a write in a snapshot

**Found by** seed 1090000061, and by seed 893004456 of 3b9bbe59. The product was right.

**How it showed.** A snapshot "read the older write #78 in place of write #79". The second write had begun after the snapshot was asked for.

**Cause.** To find the snapshot's instant, the checker knows each write in it by 16 bytes. A build that printed its matches showed write #701, made 18 s later, agreeing in just 16 of its 8,192 bytes.

**Fix.** Writes that began after the snapshot was answered no longer move its instant. If a snapshot did hold one, the check of each read still refuses that.

**Test.** The seed is among the regression seeds.

A second reader followed the code, and found the checker as strict as before.

**Cost.** None is known, and none was measured.
