# One host's passing read error fenced a paused peer

An independent test of fencing found it. For 5 s one host could not read its page of slots. It zeroed the page, and a paused neighbour was fenced after 14 s of a stale window of 120 s.

**Cause.** A host with no readable slot can ask nobody, and it waited for only two heartbeats.

**Fix.** It waits for a grace. So eight hosts stall for 15 s where they stalled for 2 s, unless a host on another page mends theirs. A longer fault still does the harm (D185). Zeroing only its own sector first was tried, and broke the rule that no plain write covers part of a physical sector.

**Test.** `slots_that_one_host_cannot_read_for_a_while_are_left_alone`.

**Cost.** That longer stall.
