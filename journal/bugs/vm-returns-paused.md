# A domain that came back paused to where it had been lost was not recovered

**Found by.** An independent test of the fixes of recovery.

**How it showed.** `vm list` left it out, and after that host's next death `vm recover` said that it had left no domain.

**Cause.** `NAME.moved` from the first recovery hides that host's XML, and only a hold removed it. A paused arrival holds nothing.

**Fix.** The follower also removes it if the domain has arrived with its disk's last ticket. It looks once, so a twin that goes stale later does not.

**Test.** `test_a_domain_that_comes_back_paused_to_where_it_was_lost_is_recovered_again`.

**Cost.** None is known, and none was measured.
