# `ls` and `status` said nothing of a lost leaf page

A wrong answer. Fixed. Found by a tester.

**How it showed.** Part of an image gave EIO, and both commands exited with 0.

**Cause.** They read only root pages.

**Fix.** They read the leaves too. One counts as lost only if a second look, with the journals read anew, finds it so again: its map
block may have been freed meanwhile. To ask the daemon would have told only of what that one host had met.

**Test.** `test_ls_and_status_tell_of_a_lost_leaf` gets 0 from both without the fix.

**Cost.** They read 128 KiB for each 16 GiB of an image that has any data, as `check` does, which takes 13 s on a full volume of
200 TiB. Their own time there was not measured.

**Attacks.** Some 3,000 runs beside truncates, punches and deletes reported no damage. One unreadable copy is passed over, and two are told.
With data in 2,000 stretches each took 1.1 s, against 0.3 s. An older fault showed: `status` can apply old records to a later root page, and call the volume full.
