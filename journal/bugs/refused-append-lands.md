# An append that a thin array refused landed all the same

Broken: that an append lands or fails. Fixed. Found by a tester.

**How it showed.** The array had no space for the journal's next page, but took the data. The append got ENOSPC, its program repeated it, and once there was room the
file had it twice.

**Cause.** The new size is committed when the data is back. A record that the array refuses stays queued, and lands later.

**Fix.** A second record takes the size back. The refused write first locks the whole file, so every other write there has ended, and has been refused for the same record.
If the record has landed by then, the write succeeds. The kernel must never hear of a size that falls again, or it would place the next append behind a gap, so `Content::size` shows a write's size only once
its record is written. Before the bytes beyond the end are zeroed, the second record is durable and peers' views are outdated, as after a truncate.

The refused page is [sent again only after the second has landed](refused-truncate-cuts-the-file.md). But the array can take one copy of the first page, and nothing
after it. A peer then sees the append until there is room, and a crash keeps it. Nor is anything taken back if the journal has no room.
In those cases the answer is `EIO`. To count the copies that were answered would not do, since a refused write may have landed in part, or before a lost reply. To give `EIO` for every refused record would hide
the cause in the usual case. So the page's attempts are waited for, and both its copies are read. A guest keeps `ENOSPC`, since it pauses at that and then writes to the same place.

An earlier fix had such a write made again in its place until it and the size were durable. That lost fsynced data and could hang a directory (below), which is worse, so it
was undone. To wait for the record alone would lose nothing, but hang in the same way. To answer with success would break the rule that an answered change is durable, on which
resumes rest.

**Test.** `test_an_append_that_gets_enospc_does_not_land` finds the append without the fix. `test_a_new_size_that_may_outlast_a_crash_gets_eio_except_for_a_guest` got `ENOSPC`.

**Cost.** A refused write waits for the file's other requests. The next growth costs a flush and a write of the lease.

**Attacks.** Writers appended through the mount and a file export, plainly and asynchronously, while the journal was refused again and again and the daemon was killed or restarted. No answered append was
lost or doubled, no size fell, and no refused one of up to 4 KiB landed. A write into growth that is not yet recorded waits for that record, so it cannot be cut off. But a refused asynchronous append of 2 MiB can
leave a MiB of zeros and its second half, as it could before; see [the review](../reviews/changed-tests.md#the-tests-that-changed-with-the-witnesss-key-refused-appends-and-set-times).

Under the earlier fix, the append landed once after a kill, a restart and a hold, and not at all after an eviction or a stop. But a tester broke that fix.
Made again, the append undid a later fsynced write through a file export, in 18 tries of 34. It could not be killed; an `rm` of its file then held up the whole directory on
that host; and a QEMU whose serial log it was stopped answering. After `unexport --force` it got ENOSPC and landed.
