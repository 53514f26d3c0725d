# A domain that arrived paused lost its disk to `rm`, and was not recovered

**Found by.** An independent test of guests under libvirt.

**How it showed.** `rm` succeeded on its new host. `vm list` called it stopped, and after that host's death nothing was started.

**Cause.** Such a QEMU takes no lease until it runs, and both went by the lease.

**Fix.** A guest that awaits its first hold also keeps its file from being removed. Its XML has the ticket with which it came. It is lost if that ticket is still the last and its host has been taken over or has rebooted.

**Test.** `test_a_domain_that_arrives_paused_keeps_its_disk_and_is_recovered`.

**Cost.** A paused arrival's image cannot be deleted.
