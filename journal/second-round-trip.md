# A second round trip, hidden in first writes

**Result.** A first write waited for the journal records of later writes, which cost it a second round trip. It now waits only for
those before it, and its median on a 20 ms array fell from 37.7 to 20.7 ms. This holds.

**How it showed.** At depth 32, first writes ran at about 0.6 of thick's rate while overwrites beat
it. Yet the benchmark's count of commands in series said 1. That count sent one write at a time.

**The cause.** When its data was back, a write waited for the image's *latest* journal record. With
overlapping writes, that record belongs to a write which has only just been sent.

**The fix.** A write notes the image's latest record before it sends its data, and waits for that.
Its block and the file's size follow from records up to there, so a second write into a new MiB still
waits for the first one's mapping. The simulation passed unchanged.

| 200 first writes a second to one image, 20 ms array | Median |
|---|---|
| `baseline` | 37.7 ms |
| with the fix | 20.7 ms |

**Wrong guesses.** I first blamed the array's cost for the extra command, then wake-ups, and built
three variants for the latter (data-path-threads.md). Reading the write path for why batches did not
help first writes found it. The `round-trips` scenario now overlaps its writes.
