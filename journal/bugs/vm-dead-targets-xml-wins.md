# A migration's dead target left an XML that won later

**Found by.** An independent test of guests under libvirt.

**How it showed.** The target died in the copy, and the guest's disk was later moved. When its own host died, the target's XML booted the abandoned disk.

**Cause.** Any lost disk vouched for an XML, whoever had lost it.

**Fix.** Only a disk that the XML's own host has lost counts, by [the table](../restarting-domains.md#whether-an-xml-is-current). A change of disks also removes other hosts' copies again.

**Test.** `test_a_disk_that_another_host_has_lost_does_not_make_an_xml_current`.

**Cost.** None is known, and none was measured.
