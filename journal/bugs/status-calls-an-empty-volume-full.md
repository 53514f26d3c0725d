# `status` called a nearly empty volume full

Fixed. Found by a tester.

**How it showed.** Once in some 2,000 runs beside writers that truncate, it exited with 2. `ls` gave a file 4 PiB.

**Cause.** They read the journals first, and each root page later. Onto a page of a later tenure they applied the old discards
again, and the counts wrapped.

**Fix.** They drop a file's records if its root page has passed to a later tenure or a later file. `check` and a repair are unchanged.

**Test.** `test_ls_counts_no_discard_twice_if_a_file_is_written_again_meanwhile` gets 4 PiB without the fix.

**Cost.** Such a page is read twice.

**Attacks.** `ls` ran 874 times beside two hosts that wrote, truncated and deleted their files. No file was given more than 16 MiB, with
8 MiB written. That is too few runs to have met the old fault by chance; the test holds the read to show it.
