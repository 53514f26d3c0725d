# A rollback was made twice across the reload of an upgrade

**Found by.** An independent test of the operator's tools.

**How it showed.** Fsynced writes were wiped, and the command exited with 0.

**Cause.** The older daemon took the question for an aim as the command itself. The question was repeated to the new daemon, which gave a fresh aim.

**Fix.** The command first asks whether the daemon knows aims. If not, it sends the work once. Only a create, which that daemon knows again by its id, is repeated.

**Cost.** With an older daemon, a fence or a restart fails the command, which says that it may have been made.

**Test.** `tests/operations/test_commands_across_a_reload.py`.
