# First writes on workers

**Result.** For a busy guest's first write the core only maps the block, and the worker sends the data beside the record. Eight
guests went from 85,000 to 216,000 a second, against 263,000 on a thick LUN. It holds, but for the worker's session, which it
[now shares with the core](fixed-sessions.md).

**The problem.** Workers took reads and overwrites off the core, but every first write still ran there from end to end: the data, the
journal and the answer. Eight guests made 85,000 a second, against 263,000 on a thick LUN.

## The design

1. The worker finds a hole, and goes to the core. `Content::try_place` takes a ready block and queues the record, without waiting.
2. The core sends the record, and the worker sends the data on its session. They still travel side by side.
3. The worker waits for the journal's written mark (`redo/shared_mark.h`), and answers.

A second write into a block whose record is still on its way goes the same way. Whatever would have to wait goes to the core as a whole,
as before: a dry pool, a full journal, a leaf that is not loaded, a discarded block, a file that grows. Any trouble once sending has begun ends in
`Content::rewrite`, which writes again, waits for the record and flushes.
Each wait and flush has a mutation, and a scenario in `tests/simulation/scenarios/workers_first_writes.cc`.

## Numbers

    ./dev bench host --front-ends vhost --works first_writes,mix,growth --previous 0714a29

A quiet machine of 32 cores, one round. The same program varied by 15% from run to run. Thousands of 4 KiB first writes a
second at depth 32, and CPU us for each:

| | Before | After | Thick | The bare LUN |
|---|---|---|---|---|
| 200 us, 1 guest | 41, 19.8 | **57, 15.9** | 44, 22.4 | 89 |
| 8 guests | 85, 22.2 | **216, 18.4** (190 to 256 in later runs) | 263, 24.5 | 435 |
| 16 guests | 54, 29.0 | **91, 18.7** | 464, 25.4 | 808 |
| 1 ms, 1 guest | 19, 19.3 | 19, 18.6 | 25, 31.4 | 26 |
| 8 guests | 52, 21.7 | **144, 21.6** | 177, 30.2 | 201 |

So eight guests get 0.8 to 0.9 of thick's rate, for 0.75 of its CPU time. We wanted 1 and 0.6. The core is still 80% busy, at 3.5 us for
each write. Most of its profile is going to sleep and waking, and `try_place` itself hardly shows.

**Sixteen guests met another limit.** They scatter over 4 TiB, which is 4,100 leaves, and changes stop when half of the map cache
waits for a checkpoint, which was 3,072. So there were eight checkpoints a second. The cache now has 4 MiB more for each worker. That
moves the limit to 7 TiB with eight workers, and does not remove it. This row has not been measured again on a quiet machine.

**Sequential growth** did not gain at first. In three rounds it made 4,470 to 6,750 MiB/s, and the bare LUN 5,090 to 8,810. In the two rounds that had the
old code beside it, that was faster: 6,180 against 5,350, and at 1 ms 5,700 against 4,680. The old code allowed an image 2 MiB in flight and a worker allowed 8.
With 2 MiB the new code made 5,500 to 7,430, and with 4 it made 5,630 to 7,220: a quarter and a sixth more than with 8, in the median.
A worker now allows 4, which still fills a session on an array that takes 2 ms. What that does to large reads has not been measured.

## What else was tried

Each is a switch in `first-writes-on-workers.patch`, against d0db585. Eight guests at 200 us, single runs:

| | Thousands a second | |
|---|---|---|
| 16, 8, 4 and 2 journal writes in flight | 251, 256, 256, 244 | With 2 the journal sends 0.4 of the commands, and the core saves only a tenth of its time. |
| As it ships, twice, on another machine | 194, 198 | |
| Journal writes at least 50 us apart | 238; with the next, 185 | At 1 ms, with 70 and 120 us: 125 and 121 against 130. |
| The core stays awake for 40 us after a crossing | 219 | |
| The worker stays awake for the core's answer too | 223 | |

None stood out from the spread, so none is in the code.

Not built: **blocks lent to a worker in advance**, so that the data need not wait for the core. The record would still have to, and is the
later of the two. And **a journal that workers write**, which saves the crossings but puts the map, the pool and the journal under one lock.

**A wrong guess.** The simulated array searched all of its shards to zero a GiB that had never been written, while the journal's
session waited. That is mended, and eight guests were no faster for it.

## The number

The storm's hosts are quiet, so their queues stay on the core and none of this touches them. At 200 us its p99 was 1.01 ms: 1.02 of thick's, and
1.68 times the bare LUN's, where we wanted 1.5. The medians are 0.62, 0.58 and 0.37 ms, so most of the gap is the two wake-ups that any
server adds. Staying awake while the array works (`AW` in the patch) was measured only on a machine that was short of CPU, and was no better there.

With a volatile cache, the p99 was 1.13, 2.6, 2.6 and 4.8 times thick's in four rounds. In both of those runs other tenants took the machine's cores
for seconds, so they neither show the target of 1.25 nor refute it.
