# An append that a thin array refused landed all the same

Broken: that an append lands or fails. Open: a fix was tried, and undone. Found by a tester.

**How it showed.** The array had no space for the journal's next page, but took the data. The append got ENOSPC, its program repeated it, and once there was room the
file had it twice.

**Cause.** The new size is committed when the data is back. A record that the array refuses stays queued, and lands later.

**Fix.** We had such a write made again in its place until it and the size were durable. That lost fsynced data and could hang a directory (below), which is worse, so it
was undone. To wait for the record alone would lose nothing, but hang in the same way. To answer with success would break the rule that an answered change is durable, on which
resumes rest. Not yet tried: a second record that takes the size back, if nothing else has written there. A crash between the two would still leave the append.

**Test.** `test_an_append_that_gets_enospc_does_not_land`, expected to fail.

**Cost.** None.

**Attacks.** The append landed once after a kill, a restart and a hold, and not at all after an eviction or a stop. But a tester broke that fix.
Made again, the append undid a later fsynced write through a file export, in 18 tries of 34. It could not be killed; an `rm` of its file then held up the whole directory on
that host; and a QEMU whose serial log it was stopped answering. After `unexport --force` it got ENOSPC and landed.
