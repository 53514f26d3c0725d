# A guest that is migrated before it has heard of a resize is never told

Broken: a guest on a socket is told of a resize. Open. Found by a tester.

**How it showed.** After a pause, a resize and a migration, Linux kept its old size. No data is lost.

**Cause.** The target's QEMU gets the new size with its first question, so nothing is announced. The guest's driver has the source's.

**Fix.** None has been tried. QEMU passes an announcement on only if the size differs from its own copy, so the target would have to
be shown another size first. It asks as it starts, which may be before the source has noticed the resize and could leave a note. To
show every target a false size, then or later, would now and then let its guest see that.

**Test.** `test_a_guest_is_told_of_a_resize_that_came_just_before_its_migration`, which is expected to fail.

**Cost.** None.

**Attacks.** Of seven orders of a pause, a resize and a migration, six went as is said here. A guest that was paused and resized in mid-migration once failed a write at its target, which is [a bug of its own](resize-in-a-migration.md).
