# An older host was said to be drained

**Found by.** An independent test of upgrades.

**How it showed.** `hosts` showed it as drained, and it went on taking guests.

**Cause.** `host drain` did not ask what that host knows.

**Fix.** It refuses a mounted host that lacks the feature `policies`.

**Test.** `test_a_host_of_the_first_release_cannot_be_drained`.

**Cost.** Such a host must be upgraded before it can be drained.
