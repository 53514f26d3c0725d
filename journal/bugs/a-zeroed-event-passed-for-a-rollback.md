# A zeroed event passed for a rollback

Seed 1573800326 found it. A host recorded a takeover, the page of events turned to zeros, and the host fenced itself at its next login.

**Cause.** A claim counted as lost if its sector held the bytes that it had replaced. For a first event those are zeros.

**Fix.** Zeros show no rollback. Only events and status pages begin blank, and no data rests on either.

**Test.** `an_event_that_turns_to_zeros_shows_no_rollback`.

**Cost.** None is known, and none was measured.
