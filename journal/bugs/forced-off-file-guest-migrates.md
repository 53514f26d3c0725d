# A guest whose file export was forced off could be migrated over a newer disk

Broken: P1, P4. Fixed. Found by a tester.

**How it showed.** After `atsfs unexport --force` of a file export, another guest wrote the image. The first QEMU was then migrated, and its
target wrote over that.

**Cause.** The export's openings were dropped as if their guest had closed them, so the lease did not list their host.

**Fix.** A guest's opening is stranded first, as when the daemon stops.

**Test.** `test_a_guest_whose_file_export_was_forced_off_cannot_be_migrated_over_a_newer_disk`, which is the tester's case. It failed 4 times in 4 without the fix.

**Cost.** That of any stale guest: the image takes no migration while it may live.

**Attacks.** A file export's guest stayed out after a restart, a kill, and a stop and a start. [A socket's did not](restart-forgets-a-forced-off-guest.md).
