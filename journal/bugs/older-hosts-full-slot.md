# A full slot of c9a541fd passed for damaged

**Found by.** An independent test of upgrades, by reading.

**How it showed.** In a unit test only: a slot that wants 64 regions and has a long name did not decode.

**Cause.** The fields that were added since run past the end of such a sector.

**Fix.** A slot that wants over 48 regions has none of them, so decoding stops there. Its list is cut to 48, so that a takeover can write it.

**Test.** `Slot.TheFullestOfTheFirstReleaseIsReadAndCanBeWrittenAgain`.

**Cost.** None is known, and none was measured.
