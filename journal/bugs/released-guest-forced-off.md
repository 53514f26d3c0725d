# An old source whose export is forced off can be migrated over a newer disk

Broken: P1, P4. Fixed but for the seconds before its host is listed. Found by a tester.

**How it showed.** A guest on a socket migrated, its old QEMU was left, and `atsfs unexport --force` removed its export. Another wrote the image.
The old QEMU was continued and migrated again, and its target overwrote that. With the export left in place it was refused.

**Cause.** Only a guest that holds its image, or whose requests fail, [counts as stopped](restart-forgets-a-forced-off-guest.md). With no export,
nothing stamps this one's rings anew, so they pass for a restored guest's.

**Fix.** Every guest that is connected as its export ends is recorded as [left over](second-migration-clears-a-stale-guest.md), until its process ends. Its
host lists itself, and a socket then refuses an old stamp. The rightful guest's stamp is new, so it migrates as before.

**Test.** `test_so_is_an_old_source_whose_export_was_forced_off`, whose host is never listed without the fix. `test_nor_is_an_old_source_whose_export_was_just_forced_off` is expected to fail.

**Cost.** That of a left-over QEMU.

**Attacks.** The case that first showed it still overwrites the newer disk if it does not wait for the listing, so [those seconds](second-migration-clears-a-stale-guest.md) are open here too. Once its host is listed, it was refused in every run.
An image whose device's socket had been closed was unexported with no force, and removed beside its running guest.
