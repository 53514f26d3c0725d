# A failback to a mended port stopped all I/O for 17 s

A fault of [a fix](queue-of-logins.md). Fixed. Found by a tester.

**How it showed.** One port hung for 7 s and was mended. Then the other went on standby, and every request and the
heartbeat waited for 17 s.

**Cause.** A path whose login was slow to fail rests for up to 20 s. Only an outage ended that rest, and only the loss of
a session counted as one.

**Fix.** When the last active port goes on standby or becomes unavailable, failed paths begin afresh, as in an outage.
A last port that stalls and still answers pings ends no rest: that cannot be told from a stall of the whole array.

**Test.** `Ports.AFailbackDoesNotWaitForAMendedPathsNextAttempt`. With its guard off the write waits.

**Cost.** A path that is still dead has to fail once more before it can be preempted.

**Attacks.** The first case was run again, and the write after the failback took under 0.1 s. Nothing else was tried.
