# A recovery booted the base of a new overlay

**Found by.** An independent test of guests under libvirt.

**How it showed.** One of two disks got an overlay, and the host died at once. The guest came back without a flushed write.

**Cause.** The lost disk outvoted the base, whose release proved the XML old.

**Fix.** One changed disk refuses the recovery, by [the table](../restarting-domains.md#whether-an-xml-is-current).

**Cost.** A domain also needs an operator if a tool has written one of its disks since it was lost.

**Test.** `test_the_base_of_an_overlay_that_the_hook_has_not_seen_is_not_booted`.
