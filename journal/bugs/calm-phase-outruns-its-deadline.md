# The calm phase failed a run whose last request returned just in time

A false alarm of the simulation. Open: D444.

**Found by.** Seed 1090300356, in [a campaign of new seeds](../reviews/seeds-of-f763fdf3.md).

**How it showed.** "some host is neither serving nor gone", while all three were serving.

**Cause.** An append waited its 66 s for a handoff, and was refused 0.6 s before the phase's deadline. The second `await_recovery` then wants a fifth of a grace, 1.2 s, before it will look. It met the deadline first.

**Fix.** None was tried. At the deadline it should ask whether all is settled.

**Test.** `test_the_calm_phase_accepts_a_request_that_returns_just_in_time` is expected to fail.
