# A torn write spoils fsynced bytes beside it

Broken: P1. Fixed, but for [writes that QEMU widens](qemu-widens-a-small-write.md). Found by the review of c8361e0. The
case of a large, aligned write was found by the tester of the core.

**How it showed.** The array tore one command, or lost power, and left garbage in its physical sectors. atsfs sent the
write again, and every call succeeded. Yet a log lost the lines before an appended one, and a qcow2 image lost data all
over it to one update of its L1 table. An aligned write of 2 MiB lost 7 sectors of its own, where the kernel had cut it
after 256 pages of a buffer that was not aligned.

**Cause.** `BlockIo` rounded to 512 bytes, so a repeat mended only those. An array's limit of, say, 513 sectors cut
aligned requests in the same way.

**Fix.** A plain write or zeroing covers only whole pages, and the array's limits are rounded down to pages. The ragged
head and tail of every request go by compare-and-write, one sector at a time, since many arrays take no more.

- The page is locked exclusively, and workers leave such writes to the core.
- An earlier write of the page is flushed first, even one that failed. So none is in the array's cache, where a power
  cut would ruin the page, or in the log of unflushed writes, from which it would be sent over the result.
- Only a comparison that wins ends the write. After a miscompare the sector is read again, up to eight times.
- A host has at most eight under way, and an image four, since an array may queue heartbeats behind them.

It rests on what claims rest on: a compare-and-write lands whole or not at all, and harms no neighbour. `atsfs qualify`
cannot test that. It does not need two of them to exclude each other, so LIO's `iblock` defect adds no danger here.
Nothing is left to mend after a crash, and so it holds when the host dies. A write-ahead copy of the page would need no
such assumption, but a new format, two more flushes, and a rule against replaying it over newer data.

**Test.** `tests/filesystem/test_torn_writes.py`: without the fix all 26 cases read garbage.
`tests/simulation/scenarios/parts_of_pages.cc` adds power cuts, deaths, misreads and workers, with a mutation for each
rule. Every simulated run fails at a plain write of part of a page. Scenarios, workloads and guests' tests that used a
small write to reach a worker, the cache or a fault on WRITE now write a page.

**Cost.** No change of format. Part of a page takes a read, a compare-and-write for each sector, and a flush if the page
has an unflushed write; on an array with a cache and no FUA, a flush for each sector too. It recalls the image's
shortcuts. Through the mount, with an array that answers in 200 us, on a busy machine (two runs with each kind of cache):

| | Before | After |
|---|---|---|
| 512 bytes, median | 0.24 to 0.36 ms | 0.47 to 0.53 ms |
| 512 bytes, 16 at a time | 12,700 to 18,300 a second | 5,000 to 5,600 |
| 4 KiB at sector 63, median | 0.24 to 0.31 ms | 2.3 to 2.7 ms |
| 4 KiB, aligned, median | 0.24 to 0.30 ms | 0.24 to 0.30 ms |

More compare-and-writes are more chances of [SCST's deadlock](../../docs/own-storage.md#scsts-deadlock). That was not measured.

**Attacks.** On a socket, 960 ragged writes and zeroings under tears, lost replies and power cuts, and 18 deaths in the middle of one,
spoilt nothing; c8361e0 fails most such rounds. Nor did ten kinds of error, or a held comparison whose connection was dropped.
One more cost: a write of one sector fails if that sector cannot be read. See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-torn-small-writes).
