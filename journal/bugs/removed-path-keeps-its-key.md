# A removed path's key stayed on the array

Broken: no key stays behind a path that has gone. No data was at risk. Fixed. Found by our own test, which failed once in six runs.

**How it showed.** In `test_paths_are_followed_as_they_come_and_go` both paths went and came back, and a third key stayed.

**Cause.** By the daemon's log: one path had lost a write, and was ended by a preemption and a reset. The other's key was removed just after that, by a single
command, which got the reset's notice and so did nothing.

**Fix.** That command is sent up to five times, until the array has carried it out or has no such key. It stops if a new path has taken that key's number.

**Test.** `RemovedPath.LosesItsKeyThoughTheArrayTurnsThePreemptionAway`. Without the fix two keys stay.

**Cost.** None.

**Attacks.** None yet.
