# A handoff died with its host and its lease (W186)

Seeds that destroy pages found it. A third host took an image that had been handed off.

**Cause.** The copy of the lease was written only at the next heartbeat.

**Fix.** It is written before `handoff` returns, which costs two to four round trips. If it cannot be written the handoff still goes on: to refuse would let one bad page of attributes stop a migration, in order to guard against three faults.

**Test.** `a_handoff_outlasts_a_host_that_dies_as_it_answers`.
