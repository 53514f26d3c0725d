# A failed restart later booted a domain from an old disk

**Found by.** An independent test of guests under libvirt.

**How it showed.** A peer failed to start a stalled host's domain. The guest resumed, got an overlay and was stopped. The restarter then booted it on the base.

**Cause.** A `.failed` XML needed no proof, and the follower believed that its own was still there.

**Fix.** A claim notes each disk's tenure, and is judged by [the table](../restarting-domains.md#whether-an-xml-is-current). A follower that holds its disks looks for its XML, and writes it again.

**Cost.** One `stat` for each domain and volume every 10 s.

**Test.** `test_a_failed_start_is_owed_only_until_the_disks_are_used`, `test_a_guest_that_resumes_after_a_peers_failed_start_is_kept_again`.
