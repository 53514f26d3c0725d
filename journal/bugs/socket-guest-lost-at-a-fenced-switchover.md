# A fence in a socket's switchover cost the guest its disk on both hosts

Broken: a rightful guest was lost. Fixed. The short campaign on sockets had failed once in a whole run, and left no output.

**How it showed.** It did not show again: 140 repeats of that journey passed, 40 of them crowded onto two cores. But in the log of a passing one, its long stall of the
source began 35 ms after a hand-over that took 11 ms. Reading that window gave four ways to lose the guest. Directed tests then showed the first three every time.
That the failed run met the first is likely, and not proved.

**Cause.** QEMU completes a migration whatever its disk answers, and a manager then ends the source.

| The host that is fenced | When | What happened |
|---|---|---|
| The source's | After the last flush, before the release has landed | The export died, so the rings got no ticket and the target was refused. Having handed over, the source could not be resumed either. |
| The source's | During the copy, with no request to hold QEMU up | The switchover went ahead with unsettled rings. The manual said that `--hold` prevents that. |
| The target's | In its claim, after a stall of more than `--wait` | The stall had used up the patience for the rejoin, so the export died at once. Every real stale window is longer than `--wait`. |
| Either | In a resume of a guest that also has a file as a disk | The socket's handle woke before the resume was concluded. A held request that looked just then failed. |

**Fix.** A fence in the release is left to the takeover: the writes are flushed, so the rings get the ticket, which is still the lease's latest. Either side can show it,
and the first to go on voids it. A switchover of a guest that can be resumed waits for that: for `--wait`, or with `--hold` until it is resumed or refused.
A claim's patience begins anew as a fence comes or goes, and has no end under `--hold`. An export counts as suspended until its resume is concluded.

A release that fails for any other reason still ends the export. Its hold may not have ended, so a `cont` would draw no new ticket.

Two smaller things came of the same reading. A restarted daemon now also waits to hear the source before it answers a target. And a look at a guest's connections
no longer uses a handle that a resume has closed meanwhile.

**Test.** `tests/guests/test_fenced_socket_migrations.py`. Without the fix, seven of its eight cases fail. The last row of the table and the two smaller things have no test.

**Cost.** The switchover of a fenced guest that nobody resumes takes 10 s longer.

The campaign itself had a race too. It booted its guest on a host that the fault before might have fenced, and now waits for that host first.
