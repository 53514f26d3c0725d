# A delete took a later snapshot of that name

An independent test of snapshots lost a new snapshot when an old delete's daemon came back. Fixed.

**Cause.** Each attempt went by the name, and `-r` and `--all` listed afresh.

**Fix.** Names are resolved once, to epochs and identities, for rollbacks and clones too. See [the table](../commands-once.md).

**Test.** `tests/simulation/scenarios/commands_once.cc`, `tests/filesystem/test_commands_once.py`.

**Cost.** None is known, and none was measured.
