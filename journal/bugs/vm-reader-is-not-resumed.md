# A domain that only read a volume was not resumed

**Found by.** An independent test of guests under libvirt.

**How it showed.** With only its template on the volume, it stayed paused after a takeover.

**Cause.** The resumer looked only at the disks that a domain writes.

**Fix.** It also looks at backing images, read-only disks and firmware.

**Test.** `test_a_domain_that_only_reads_a_volume_is_resumed`.

**Cost.** None is known, and none was measured.
