# An old source whose export is forced off can be migrated over a newer disk

Broken: P1, P4. Open. Found by a tester.

**How it showed.** A guest on a socket migrated, its old QEMU was left, and `atsfs unexport --force` removed its export. Another wrote the image.
The old QEMU was continued and migrated again, and its target overwrote that. With the export left in place it was refused.

**Cause.** Only a guest that holds its image, or whose requests fail, [counts as stopped](restart-forgets-a-forced-off-guest.md). With no export,
nothing stamps this one's rings anew, so they pass for a restored guest's.

**Fix.** None was built. To count it as stopped, and list its host, would refuse every migration of the rightful guest for as long as the old QEMU
lives. It is a case of [the second migration](second-migration-clears-a-stale-guest.md), and the note of stamps that is proposed there would cover it.

**Test.** `test_nor_does_it_after_a_forced_unexport`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
