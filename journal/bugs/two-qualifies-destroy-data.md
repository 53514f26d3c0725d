# Two `qualify --force` at once did not put the LUN's data back

Data of other software was lost, and a fit LUN was called unfit. Fixed. Found by a tester.

**How it showed.** The second saved the first one's test pattern as the old content, and put that back.

**Cause.** Nothing kept a second trial out. The first checks come before any key, and `--force` removed a running
trial's keys.

**Fix.** A trial sets a tag in one sector by compare-and-write before it reads its window (`src/qualify/tag.h`). Another
that finds a tag or a trial's keys is refused. With `--force` it watches for 10 s, and if nothing stirs it takes the tag
and uses another window. The first, if it was only stalled, puts its window back and stops with an error.

**Test.** `Qualify.TwoAtOncePutTheDataBackAndBlameNoArray` begins the second at many moments of the first, with and
without a stall. Without the fix data is lost and checks fail.

**Cost.** One more sector is written, and is not restored after a kill. The window is read twice without `--force`. A
run after one that was killed waits 10 s.

**Attacks.** In 22 pairs, with the first stalled for up to 25 s, no window was spoilt. But the tag's sector is lost if
the first stalls before it has read its window and wakes under the second's reservation: it gives up, and the second
writes zeros there. And once, after a stall of 21 s, the second called the LUN unfit.
See [the later fix](stalled-qualify-loses-its-tags-sector.md).
