# An address that changes its portal group between two lives lets old writes in

P3 is broken. Open. Found by the tester of the fixes to sessions and the operator's tools.

**How it showed.** By reading, and then in the test: a host is taken over, its address passes to the array's other port,
and it starts again. On an array with one registration for all ports, its old writes land.

**Cause.** A name is bound to an address. The portal group is remembered only within one life.

**Fix.** None yet. A given name's lock could keep the group, but the host could then not log in until the address came
back, and a default name has no such file.

**Test.** `test_nor_does_a_name_move_with_its_address` is expected to fail.

**Cost.** None.

**Attacks.** None yet.
