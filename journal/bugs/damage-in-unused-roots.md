# Damage in root pages that no file used outlasted check and repair

A later crash then needed another repair. **Fixed.** Found by a tester of the operator's tools.

**How it showed.** Noise was written over both copies of the roots, and the repair ended with "consistent". A new file was written and its host died. The takeover failed on that page.

**Cause.** Check and repair looked only at the roots of files. A new file does not read its root, but a replay does.

**Fix.** `check` reports an unused root that is bad in both copies. One bad copy is not reported, since a crash can leave that. A repair blanks every bad copy.
A replay still refuses two bad copies.

**Test.** `test_a_crash_on_a_repaired_volume_needs_no_repair`. Without the fix `check` says consistent.

**Cost.** A check reads one copy of the whole table of roots, 256 MiB for 65,536 files. A repair reads both once more for each plan.

**Attacks.** No false alarm in 671 checks of a busy volume whose daemons were killed, whose hosts were evicted, and which grew four times, nor on a volume formatted over noise.
In 60 runs of random damage and repair, some cut off, no live page was blanked. By reading, every version of `format` has zeroed this table, and this step leaves the note of the settings alone.
