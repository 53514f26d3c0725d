# A repair dropped a write that looked like its own filler

Found by an independent test of the core.

**How it showed.** A host died just after a first write over a snapshot that had a sector of 0xBD. A repair dropped that fsynced write, and set the image aside.

**Cause.** The checker's reader fills an unreadable sector with that byte. No record can look so, but a guest's data can.

**Fix.** A read of data goes by the array's status. Every other use of that mark is of a record.

**Cost.** None.

**Test.** `tests/check/test_promised_filler.py`.
