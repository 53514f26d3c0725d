# A socket's guest that had ended kept its image from migrating

A wrong refusal. Fixed. Found by two testers.

**How it showed.** A guest was ended after `unexport --force`, or killed with a write out just before a plain `unexport`. From then on every target on the mount got `EBUSY`
for that image, while `atsfs status` on its old host listed nobody.

**Cause.** The token that said so named no process, and an unknown process counts as living.

**Fix.** It names the guest, and is kept while that lives. [Another list](restart-forgets-a-forced-off-guest.md) outlasts a restart.

**Test.** `test_a_guest_that_was_forced_off_stops_no_migration_once_it_has_ended`. Without the fix no target starts.

**Cost.** None.

**Attacks.** A living guest with a second socket was refused in 14 of 14 runs, across restarts and a fence, and 4 rightful migrations worked. But an idle export of the same image
hid a guest from the other list, which then overwrote a newer disk; after a restart it had done so before this fix too. Now it leaves that list only as an export begins to serve it,
which a second tester asked for: to look for a serving export once a second missed a short visit.
A third had the image plugged in as a second device, which struck the guest off although the first was stale, and it overwrote a newer disk. The token had been dropped for any guest with a socket;
now it stays, which `test_nor_does_a_visit_through_another_device` demands. Nobody has attacked that. A restart [still forgot that guest](second-device-hides-a-forced-off-guest.md).
That tester also had a rightful guest listed again by the end of its refused export, which is fixed there too.
`test_an_idle_export_does_not_hide_a_guest_that_was_forced_off` finds no stopped guest without that.
