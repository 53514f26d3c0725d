# With timed fencing, a lost page of slots revived a host that had been taken over

An independent test of timed fencing found it. A host was cut off and taken over, and the page with its slot was destroyed. Back again, it overwrote what a peer had fsynced.

**Cause.** A heartbeat writes its slot over damage. With reservations its key proves that nobody took it over. With timed fencing the slot was the only proof.

**Fix.** Such a host sends that write only while its last heartbeat confirms it, when no takeover can have got past its wait. Otherwise it fences itself.

**Cost.** With timed fencing, a host is fenced if its slot is still damaged half a grace after its last heartbeat.

**Test.** `tests/check/test_timed_revival.py`.
