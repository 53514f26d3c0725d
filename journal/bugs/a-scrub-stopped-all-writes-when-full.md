# On a full volume, a restart stopped all writes to an image

An independent test of snapshots got ENOSPC for overwrites, discards and a truncate to 0. Fixed.

**Cause.** The first change waited for zeros beyond the end, which take a block if a snapshot shares the last page.

**Fix.** Without space the scrub stays due, and holds up only growth and new snapshots.

**Test.** `tests/filesystem/test_full_with_snapshots.py`.

**Cost.** None is known, and none was measured.
