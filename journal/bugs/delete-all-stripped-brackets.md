# `snapshot delete --all '[a]'` deleted the snapshots of `a`

An independent test of backups found it. Fixed.

**Cause.** CLI11 reads `[a,b]` as a list, for any option that takes extra arguments.

**Fix.** The option expects all its words, and takes no extra ones.

**Test.** `tests/filesystem/test_commands_once.py`.

**Cost.** None is known, and none was measured.
