# A host with an older or an empty run directory vouched that it had no stale guest

Broken: that a host which comes back with old state, or none, answers for nothing that it has forgotten. Fixed for an older copy, and open for an empty directory. Found by a tester.

**How it showed.** The daemon was stopped under a guest, and its directory was put back or removed. The host was then struck off the lease, and the guest was migrated over a newer disk. With a copy from before the export, and the LUN rolled back too, a socket's guest passed for a migration's target, and read zeros where it had flushed.

**Cause.** Only the run directory knows of guests from before this daemon.

**Fix.** A daemon that finds an older copy records which processes live. A socket refuses the used rings of any of them, and the host does not say that it has counted its guests while one is a QEMU. A first version compared births, and its test failed now and then: the numbers of pidfds have no order.

An empty directory is what every boot leaves, and nothing on the volume says that the boot is the same. The same rule there was rejected, without a trial: a host that boots, starts the guests of one volume and then mounts another would stay listed on the second for as long as those run, and block rightful migrations. It takes the boot's id in the slot, which is a change of format.

**Test.** `test_a_run_directory_from_before_an_export_does_not_make_its_guest_a_target`, where the guest was served, and `test_a_host_with_an_older_run_directory_does_not_vouch_for_its_guests`, where the target started. Expected to fail: `test_a_host_with_an_empty_run_directory_does_not_vouch_for_its_guests`.

**Cost.** Availability: after an older copy, any older QEMU on that machine keeps the host listed, until it ends or `--forget-lost-guests` is run.

**Attacks.** After an older copy, only its process's name shows a forgotten guest. One with `-name vm,process=web1` was migrated, and overwrote a newer disk.
And a process named `qemu-pr-helper` kept the host listed although no guest lived, so a rightful target was refused, which started before this fix.
