# The keeper gives up long before the stale window ends

Broken: that a host may be silent for the stale window. Fixed. Found by the review of c8361e0.

**How it showed.** With no daemon for 20 s, guests got errors although no peer would have taken the host over for 120 s.

**Cause.** The keeper's patience was a constant.

**Fix.** By default it is the volume's stale window, as of the keeper's start, and at least 20 s.

**Test.** `test_open_files_wait_for_a_daemon_for_half_a_minute`. Without the fix the write fails.

**Cost.** Callers wait 120 s and not 20 for their error if no daemon comes, and 12 minutes and not 2 if none gets as far
as serving. `--restart-wait 20s` gives the old times.

**Attacks.** None yet.
