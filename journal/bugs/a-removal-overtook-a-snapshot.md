# `rm` or `mv` destroyed a snapshot that was just confirmed

An independent test of snapshots saw both calls succeed on one host. Fixed.

**Cause.** The remover relied on the lease, which keeps out only other hosts.

**Fix.** The remover marks itself, outwaits the table's turn, and then looks. With that turn, a snapshot refuses a file that is being removed or has lost its name.

**Test.** `tests/simulation/scenarios/commands_once.cc`.

**Cost.** A removal can wait for a snapshot that is being taken.
