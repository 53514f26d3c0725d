# A second device hid a guest that was forced off, and a refused one stopped it again

Broken: P1 and P4, and a wrong refusal. Fixed. The first was found by reading, and the second by a tester.

**How it showed.** A guest's export was forced off, and the image was plugged into it as another device. After a restart its host no longer listed itself, although the first device could still be
migrated. And if the first device had been refused by a new export, the end of that made the running guest count as stopped.

**Cause.** One list said both that a guest is stopped and that it may be stale. Being served again ends the first, but not the second.

**Fix.** The second is now in the list of those who have outlived an export, [as left over](released-guest-forced-off.md), and ends only with the process. So the end of an export need not stop a guest that
another export serves the same image.

**Test.** `test_a_restart_does_not_forget_a_forced_off_guest_that_has_its_image_as_another_device` and `test_a_guest_that_is_served_again_is_not_listed_when_its_refused_export_is_forced_off`.

**Cost.** That of a left-over QEMU, also after a restart, and also if the first device has been unplugged, which we cannot see.

**Attacks.** Both tests were run four times on a busy machine, and passed. The change was read, and nothing was found. No other road was tried.
