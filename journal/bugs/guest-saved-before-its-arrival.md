# A restart as a QEMU connected to a socket let it outlast a later guest

Broken: P1 and P4. Fixed. Found by a tester of the core, by reading.

**How it showed.** An image had been resized since it was exported. A target connected, the array was slow to give the image's
notes, and the daemon was killed. Later its source ended, and another guest wrote the image. The target could still write.

**Cause.** The export noticed the new size while it waited, and saved its record: with the new guest, and with the last
guest's arrival, or none. The next daemon knew the guest, so it never noted one.

**Fix.** A new size is not saved until the arrival is known. The next daemon then finds a new guest, whose QEMU has had no
answer yet.

**Test.** `test_a_restart_as_a_guest_connects_does_not_let_it_outlast_a_later_one`. Without the fix its write succeeds.

**Cost.** None.

**Attacks.** Only read, and its test run. A size that changes meanwhile is saved at the next look.
