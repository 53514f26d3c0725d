# The calm phase failed a run whose last request returned just in time

A false alarm of the simulation. Fixed.

**Found by.** Seed 1090300356, in [a campaign of new seeds](../reviews/seeds-of-f763fdf3.md).

**How it showed.** "some host is neither serving nor gone", while all three were serving.

**Cause.** An append waited its 66 s for a handoff, and was refused 0.6 s before the phase's deadline. The second `await_recovery` then wants a fifth of a grace, 1.2 s, before it will look. It met the deadline first.

**Fix.** At the deadline it asks whether all is settled.

**Test.** None is kept, since that seed is another run now.
