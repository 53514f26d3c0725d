# A deleted snapshot came back

An independent test of snapshots filled a thin array between the two copies of the table. Fixed.

**Cause.** Readers believed the new copy, and the holder later wrote the old table. A rollback and the mark of a first clone could go back in the same way.

**Fix.** The holder reads the table again, and finishes what a reader can have seen. A command that finds unequal copies has them settled first.

**Test.** `tests/simulation/scenarios/commands_once.cc`.

**Cost.** One more read of the table after a failure.
