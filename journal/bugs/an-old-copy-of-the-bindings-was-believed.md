# An old copy of the bindings was believed

An independent reading gave the lead. With the folder of names put back from an earlier mount, a fenced daemon's writes landed.

**Cause.** The file was trusted for every life of this boot, although it might bind a name to the wrong portal.

**Fix.** The file has the keys of the lives that it covers. Any other life is treated as another machine's.

**Test.** `has_an_old_copy_of_its_bindings` in `tests/storage/test_taking_a_name.py`.

**Cost.** A host with an old copy can need `--no-old-writes` once.
