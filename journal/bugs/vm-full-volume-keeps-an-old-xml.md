# A full volume kept an old XML in force

**Found by.** An independent test of guests under libvirt.

**How it showed.** A disk was moved off a full volume, and the host died. The recovery booted the abandoned disk.

**Cause.** The new XML needed a block, and that failure was only logged.

**Fix.** At a change of disks the follower first renames the XML to `.outdated`, which needs no space. A recovery refuses that, and says why.

**Cost.** Such a domain needs an operator.

**Test.** `test_an_xml_that_a_full_volume_cannot_replace_is_not_booted`.
