# A rollback was made twice

An independent test of snapshots lost writes that another host had fsynced between a rollback's effect and its repetition. Fixed.

**Cause.** The command repeated itself after a fence or a restart, and the daemon dropped its id.

**Fix.** The table keeps the id, and a repetition never changes the content again. See [the table](../commands-once.md), which has a failed attempt and the cost.

**Test.** `tests/simulation/scenarios/commands_once.cc`, `tests/filesystem/test_commands_once.py`.
