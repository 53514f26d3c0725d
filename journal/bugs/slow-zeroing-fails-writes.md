# First writes got EAGAIN on an empty volume while zeroing was slow

Broken: P7, P8. Fixed. Found by the review of c8361e0.

**How it showed.** With WRITE SAME stalled for 90 s, or slower than a storm of first writes, those failed after 75 s with "other hosts hold the free space".

**Cause.** The deadline of a wait for space ran whatever the wait was for.

**Fix.** It runs from the last moment at which the host was zeroing, unless its zeroings fail.

**Test.** The scenario `a_first_write_outwaits_a_stall_of_zeroing`, which breaks P7 without the guard `write_outwaits_zeroing`. It replaces a test of 80 s on
real processes.

**Cost.** A write waits for a stuck WRITE SAME as for any command. On a full volume EAGAIN comes 75 s after the last zeroing, not after the write began.

**Attacks.** The stall of 90 s now fails none of 1,088 writes. The storm is worse than before: with 10 MiB/s of zeroing and 1,024 first writes on a volume of
64 GiB, about 130 return and the rest hang. The claimer takes regions for every waiting write, and the pool gives back all beyond twice its depth just as their
zeroing ends. The deadline used to end that livelock with EAGAIN. On 1 TiB, whose pool is deeper, storms of 1,024 and 4,096 writes ended.

**Since then.** A host keeps twice as many free blocks as there are writes waiting, so the storm ends. The scenario `a_storm_of_first_writes_outwaits_slow_zeroing` shows it.
