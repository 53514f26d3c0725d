# One bad page ended a handoff (W18)

The simulation, and then a review on real hosts, found it. A third host wrote an image 5 s after its release, although a successor had been named.

**Cause.** A lease with no holder was rebuilt empty.

**Fix.** Hosts remember leases that name a successor, and copy them to the LUN. The mender keeps the name unless a later tenure has written.

**Test.** `test_a_handoff_outlasts_its_source_and_its_lease`.

**Cost.** A handoff takes one more write, for its copy.
