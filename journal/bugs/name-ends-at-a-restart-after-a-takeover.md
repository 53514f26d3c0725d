# A name let a third host in after a takeover and a restart

A wrong answer (P4), with nothing lost. Open. Found by the last check of the promises, with seed 150302.

**How it showed.** A host was named, and the source's host crashed and was taken over. A third host's write waited, and succeeded 50 ms after the named host's daemon
had restarted, which was 4.4 s after the takeover.

**Cause.** Not found. By the timing, the restart ends the name.

**Fix.** None was tried.

**Test.** None. It has not been repeated.
