# A restored guest with no locks held nothing until it wrote

**Found by.** A reading of the tickets. It was known issue D36.

**How it showed.** `--from` failed, and a boot elsewhere took the running guest's image.

**Cause.** Only a handoff's end or a write began such a guest's hold.

**Fix.** The hold begins at the seek with which QEMU takes up its disk, if the ticket was entered by a release and the file is free. After a move within a host it begins when the source ends.

**A failed attempt.** To do so between hosts too let the target of a cancelled migration take the image once its source had ended. There the handoff still decides.

**Test.** `test_a_restored_guest_without_locks_holds_its_disk_before_it_writes`, and the next.

**Cost.** None is known, and none was measured.
