# A reservation of space refuses a QEMU that has yet to run

Broken: that a rightful guest needs no new step. Open. Found by a tester, in [a fix](target-before-the-first-claim.md).

**How it showed.** A QEMU connected to a socket with `-S`. After `fallocate --keep-size` or a resize it was refused, and had to be started again.

**Cause.** It is judged by the last tenure that changed the image, and the root page does not say what the change was.

**Fix.** None was built, since to tell changes apart takes a new field there. The fix that brought it stays: without it a stale guest overwrites a newer disk.

**Test.** `test_a_qemu_that_has_yet_to_run_outlasts_a_reservation_of_space`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
