# The hook destroyed the wrong domain

**Found by.** An independent test of guests under libvirt.

**How it showed.** A domain named `2` was recovered elsewhere. Its old host destroyed the domain whose id was 2.

**Cause.** virsh tries a name as an id first, and an id as a name last.

**Fix.** The resumer and `autostart` give the UUID. The follower checks the UUID of the XML that it gets.

**Test.** `test_a_name_that_is_another_domains_id_ends_the_right_domain`.

**Cost.** None is known, and none was measured.
