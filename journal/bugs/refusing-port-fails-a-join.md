# One port that showed no LUN kept a host from joining

Broken: storage.md's "One path must work at the start". Fixed. Found by the review of c8361e0.

**How it showed.** One portal showed no LUN, and the other took 0.7 s for each reservation command. The mount failed.

**Cause.** The wait for a key ended at the first refusal, and gave the other paths a second.

**Fix.** A refusal counts only once every path has ended its attempt.

**Test.** `test_a_port_that_shows_no_lun_does_not_keep_a_host_from_joining` fails without it.

**Cost.** A mount that is refused on one path and unanswered on another fails some seconds later.

**Attacks.** The first case, a rejoin after an eviction, passes on real processes. Nothing else was tried.
