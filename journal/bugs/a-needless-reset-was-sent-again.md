# A forgotten reset was sent again for a path that had come back

Seed 500001958 found it. A host reset the LUN two minutes after the last fault.

**Cause.** A reset for one of the host's own paths was repeated until it was answered, with no new look at that path.

**Fix.** It is not repeated once that path's old session is known to have ended.

**Cost.** None.

**Test.** That seed, in `regression_seeds.txt`. It has no scenario yet.
