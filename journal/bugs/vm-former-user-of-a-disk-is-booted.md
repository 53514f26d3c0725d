# A recovery booted an abandoned domain on a disk that another had got

**Found by.** An independent test of the fixes of recovery.

**How it showed.** A host died and came back, and its lost domain's disk was given to a new domain there. `vm list` showed both as running. After the host's next death, `vm recover` booted the old domain on that disk, and the rightful one failed for want of its lock.

**Cause.** A lease names a host and no domain, so the new domain's hold vouched for the old XML.

**Fix.** When a domain first holds its disks, its follower marks as outdated each leftover XML of that host that writes one of them, unless that is shareable. That takes no space. `vm list` now says `outdated` whoever holds the disk.
What that misses is caught by [stamps](vm-recovery-misses-a-last-change.md).

**Test.** `test_a_lost_domain_whose_disk_another_has_got_is_not_booted_in_its_place`.

**Cost.** None is known, and none was measured.
