# A stalled `format` or `qualify` wrote over a volume that was made meanwhile

Fixed. Found by the tester of the operator's tools.

**How it showed.** The command found the LUN blank, and stalled. Another machine formatted, mounted and fsynced. The first then
overwrote 2 MiB of data, or with `--skip-qualify` the whole volume.

**Cause.** It looked once, and then registered a key, which lets it in under anybody's reservation.

**Fix.** Whenever `qualify` has registered it reads the keys, and takes its own back if one is no trial's. After each check it
looks at the keys and at sector 0 again, and stops if they have changed; it restores nothing over another's volume. `format` stops
if, once it has reserved the LUN, that has a key which it had not at first. It also stops if sector 0
has changed. From then on another format has to preempt it.

A volume with timed fencing has no reservation, so a format also sets a mark by compare-and-write (`src/volume/format_mark.h`).
Another refuses at that or, with `--force`, takes it and waits as for a silent host; the first sends nothing unless it has just
seen its own mark. `format` reads a trial's tag after it has set its mark, and a trial reads the mark after it has set its tag. A tag
that lands late, in a volume, is taken back by compare-and-write; a guest could read it in that moment. Only the simulation's first
format does without all this, which keeps its seeds as they were.

`--force` must get past the tag of a trial that was killed. So a trial's paths send a write only within 7.5 s of a look that showed
no format (`src/qualify/wary_path.h`), and a format that finds the tag, or whose checks have replaced it, waits for 15 s and the
delay. With reservations it resets the LUN instead, for a write that is inside the array. A write that is on its way for longer than
`--max-io-delay` still lands, as any does under timed fencing.

**Test.** `Qualify.LeavesAloneAVolumeThatIsMadeWhileItIsStalled` and `Reformat.SparesAVolumeThatIsMadeWhileItIsStalled`. Without
the fix the volume is overwritten. So it is in `test_a_stalled_format_spares_a_volume_with_timed_fencing`, the two
tests after that, and `Reformat.SendsNothingMoreOnceAnotherFormatHasTakenItsPlace`. So it is in
`test_a_stalled_qualify_spares_a_volume_that_is_made_by_force` and the next. That test used to hold a write in the fabric until the
format had ended, which no wait can outlast; it now holds the reply, and asks for the wait.

**Cost.** A few more small commands. A foreign key that appears during `qualify` ends it with an error. Sector 2040 is
in use, and after a format that was cut off, one for timed fencing waits for 15 s and the delay. So it does after a `qualify` that was cut off.

**Attacks.** The first case is gone, and both tests fail with the fix taken out. Plain and forced formats still work with both
kinds of fencing, and from timed fencing to reservations.
With the mark, formats outlasted a stall of 90 s, an outage, a pause and lost replies. Of 16 races of three formats, 13 made a consistent volume, and in the rest all failed.
**The wait for an earlier format follows the look for hosts:** where a killed format had left its mark in a whole volume, the next destroyed that under a host that mounted in the wait.
With a trial's looks, `qualify` passed after each of 15 stalls of 9 s at different steps, and took no longer than before. A write that the fabric holds until the
forced format has ended, as in the first test, is not kept out by this fix.
