# The guide started a dead host's guest on an old disk

**Seen.** The guide kept a VM's XML beside its image from the first day, and defined the VM from that when its host had
died. After an external snapshot that XML still named the base. The guest booted from it, and its writes ruined the
overlay that had its real data.

**Cause.** Nothing updated that file, and libvirt's own copy was on the dead host.

**Fix.** The hook keeps each running domain's XML in `.domains/HOST` on its volumes, and the guide uses that.

**Test.** `test_a_dead_hosts_guest_is_started_on_the_disk_that_it_had_last`.
