# The locks of `cp` outlived it

A wrong error. Fixed. Found by a tester of the fixes to `cp`.

**How it showed.** After a refused `atsfs cp --force` had ended, the first write of the program that had the image open
got EBUSY, in 4 of 229 tries on a busy machine. So `test_cp_does_not_replace_an_image_that_is_open_for_writing_with_no_lock`
failed now and then.

**Cause.** `cp` left its locks to `close`, and the kernel does not wait for the daemon to hear of that.

**Fix.** It unlocks the source and the destination on every way out. An unlock waits for the daemon.

**Test.** `test_cp_leaves_no_lock_to_a_close_which_the_daemon_hears_of_late` sees no unlock without the fix.

**Cost.** One more call for each file. A `cp` that is killed still leaves its locks to the close.

**Attacks.** The first case failed no write in 20 s of refused copies, twelve at a time. The change was read, and no other road was tried.
