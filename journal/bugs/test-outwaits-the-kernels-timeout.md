# A test held writes for as long as the kernel waits for them

A fault of the test. Found by CI, which failed `test_a_killed_daemons_writes_do_not_land_after_a_restart[kernel_path_drains_first]` and kept no output. So the cause below is the one that we could provoke.

**How it showed.** That case removes a guard, and demands that one of eight held writes lands under the next daemon's key. In ten plain runs the guest's kernel had already aborted
0 to 5 of them. With the second mount 35 s later it had aborted all eight, and 3 of 3 runs failed. We did not see all eight go in a plain run.

**Cause.** The second daemon has another run directory, so it waits out its namesake's grace of 60 s before it mounts. The kernel aborts each held write after 60 or 90 s.

**Fix.** The test releases the writes once the second daemon says that it waits, by when it has its keys. `test_kernel_workers.py` did so already. The assertion is the same, and the case is a minute shorter.

**Two more races, by reading.** These tests know an image's write by its 56 sectors, and seven pages of a journal or of roots are as long. Such a write was [once counted](tests-raced-the-daemon.md).
It could end the wait for the first writes early, or pass for a late write. Now only the data blocks count, and a write that is sent twice counts once. A late eighth writer did not provoke this.
And the unguarded case of `test_a_fenced_daemon_rejoins_only_after_its_writes_are_back` now waits for a released write to land, where it looked once.

**Cost.** None.

**Test.** That case.
