# `atsfs:resume` did nothing if it was added to a running domain

**Found by.** An independent test of guests, by reading.

**How it showed.** After a takeover the domain stayed suspended.

**Cause.** Only the hook's calls started the resumer, and libvirt makes none for new metadata.

**Fix.** The follower starts it when the wish appears in the XML.

**Cost.** None while the XML is unchanged.

**Test.** `test_a_domain_that_asks_for_resumes_only_once_it_runs_is_resumed`.
