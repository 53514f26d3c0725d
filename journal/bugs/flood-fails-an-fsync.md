# One QEMU made another's fsync fail

Broken: whoever has most is refused. Fixed. Found by the review of c8361e0.

**How it showed.** Both ran as one user. While one had 64,000 reads queued under a cap, a third of the other's fsyncs got
`EAGAIN`.

**Cause.** A sync counted against its user, like every call that moves no data, and together with that user's reads.

**Fix.** A sync of a guest's disk counts against that disk. A user's other calls count apart from its reads and writes.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_one_qemus_flood_does_not_fail_anothers_fsync` gets `EAGAIN`
without the fix.

**Cost.** A guest that is over its own share can have its own fsync refused.

**Attacks.** With 19,000 reads of one user queued, another's write was answered, and the daemon stayed at 147 MiB. The tests of
floods pass, and this one fails with the earlier program.
