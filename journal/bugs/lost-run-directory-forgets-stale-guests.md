# A host with an older or an empty run directory vouched that it had no stale guest

Broken: that a host which comes back with old state, or none, answers for nothing that it has forgotten. Fixed, unless the witness is lost with the directory. Found by a tester.

**How it showed.** The daemon was stopped under a guest, and its directory was put back or removed. The host was then struck off the lease, and the guest was migrated over a newer disk. With a copy from before the export, and the LUN rolled back too, a socket's guest passed for a migration's target, and read zeros where it had flushed.

**Cause.** Only the run directory knows of guests from before this daemon.

**Fix.** A daemon that finds an older copy records which processes live. A socket refuses the used rings of any of them, and the host does not say that it has counted its guests while one is a QEMU. A first version compared births, and its test failed now and then: the numbers of pidfds have no order.

An empty directory is what every boot leaves. To count QEMUs each time would keep a host listed that boots, starts the guests of one volume and then mounts another. But the [witness](old-run-directory.md) lasts just until a reboot, so its key now follows from the directory's path. A daemon with a new lock that finds a segment with that key takes the census, and only then replaces the segment. A stranger's segment with that key counts too. One that an older version made is given the key.

Still open: the segment is removed too, the daemon starts in a new IPC namespace, or the directory has another path. The boot's id in the slot was not built: any host or command that joins meanwhile takes a slot that was left, so it would be gone in just the cases that need it.

**Test.** `test_a_run_directory_from_before_an_export_does_not_make_its_guest_a_target`, where the guest was served, and `test_a_host_with_an_older_run_directory_does_not_vouch_for_its_guests`, where the target started, as it did in `test_a_host_with_an_empty_run_directory_does_not_vouch_for_its_guests`. The rightful case is `test_but_after_a_reboot_it_does_although_another_volumes_guest_runs`. Expected to fail: `test_a_host_that_has_lost_its_witness_too_does_not_vouch_for_its_guests`.

**Cost.** Availability: after an older copy or a removal, any older QEMU on that machine keeps the host listed, until it ends or `--forget-lost-guests` is run.

**Attacks.** A stop and a start, and a restart from the version before, were not taken for a removal. With a stranger's segment under the key, the daemon mounted and restarted as usual. But a user who
makes that segment before a boot's first mount, and keeps a process with QEMU's name, keeps the host listed: a rightful target was refused.

After an older copy, only its process's name shows a forgotten guest. One with `-name vm,process=web1` was migrated, and overwrote a newer disk.
And a process named `qemu-pr-helper` kept the host listed although no guest lived, so a rightful target was refused, which started before this fix. Both are [fixed](forgotten-guests-counted-by-name.md).
