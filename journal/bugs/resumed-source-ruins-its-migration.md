# A guest on a socket that was resumed during its migration was refused at the target

Broken: that a rightful guest keeps its disk. Fixed. Found by the review of c8361e0.

**How it showed.** The source was taken over and resumed during the copy. QEMU reported success, and every request on the
target failed.

**Cause.** A resume begins a tenure, and left no note to excuse it.

**Fix.** A resumed guest notes its next hand-over, as one does that has outlived a restart.

**Test.** `test_a_guest_that_is_resumed_during_its_migration_is_served_at_the_target`. It fails on the programs of 798fa8f.

**Cost.** One write of an attribute at that hand-over.

**Attacks.** The source's daemon was restarted twice, with writes between, while its target waited. With locks and without,
the target ran.
