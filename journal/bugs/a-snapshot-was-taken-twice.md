# A snapshot was taken twice

In seeds 393003991 and 393002656 of 3b9bbe59, a deleted snapshot came back with other bytes. Fixed.

**Cause.** Only its row said that a request had been carried out. An asker in doubt asked again after the row had gone. That comes from reading; those seeds were not traced again.

**Fix.** A deletion leaves the request's id in the table. See [the table](../commands-once.md).

**Test.** `tests/simulation/scenarios/commands_once.cc`, `tests/filesystem/test_commands_once.py`.

**Cost.** None is known, and none was measured.
