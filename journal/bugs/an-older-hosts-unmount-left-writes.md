# An unmount by 3b9bbe59 with a path down left writes

An independent test of the fix for [such unmounts](an-unmount-with-a-path-down-left-writes.md) found it. A spare that reached one portal of two mounted, and a peer's fsynced pages were overwritten.

**Cause.** That release does not enter itself among the former hosts, and a joiner took the lack of a record for proof.

**Fix.** The slot that it left has its name and ports. It now counts like a fenced host's, and is copied before it is reused. The cost: the first mount after any unmount by 3b9bbe59 must reach all of that host's portals, or have the operator's word.

**[Cured later](unrecorded-sessions-were-let-in.md) (L225).** Nothing is left to go by if an older version reuses that slot, or if the slot has no initiator name, as before `initiator_names`.

**Test.** `follows_one_by_an_older_version` and `finds_that_slot_reused` in `tests/storage/test_taking_a_name.py`.
