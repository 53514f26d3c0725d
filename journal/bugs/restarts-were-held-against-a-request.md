# Seventeen restarts failed a stalled call (D18)

It was a known issue. A write that waited for the array through seventeen restarts got `EIO`.

**Cause.** A request that sixteen daemons have not survived is taken to have killed them, and SIGUSR2 ended a daemon just as a crash does.

**Fix.** That signal first leaves a file in the run directory, and such an end is not counted. To forgive a request that a daemon had held for a while was not built: one that kills late would then end every daemon for ever.

**Cost.** The signal now needs one thread to run a handler. SIGKILL needs none, and counts as a crash.

**Test.** `test_only_crashes_are_held_against_a_stalled_write`.
