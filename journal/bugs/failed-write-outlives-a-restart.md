# A write that the target failed after its daemon was killed landed late

P1 was broken. Fixed. Found by the tester of the fixes to sessions and the operator's tools.

**How it showed.** The daemon was killed with a write in the kernel. The array then [failed it and went on with
it](failed-write-on-a-kernel-path.md), and it landed over fsynced data of the next daemon.

**Cause.** Only a daemon that saw the status left a mark.

**Fix.** The path lock's file is mapped, and counts the changes that are in the kernel. Whoever takes the lock and finds
any owes a reset.

**Test.** `test_so_is_one_whose_daemon_was_killed_before_it_could_see_that` finds no reset without the fix.

**Cost.** Two atomic additions for each change. A daemon that ends with a change in the kernel, even in an orderly
restart, costs a reset for each such path.

**Attacks.** The case that first showed it: the reset ended the old write before it was sent again, 5 times of 5. The
reset is also left out without the guard `ring_command_holds_a_lock`; see [the verdict](../reviews/changed-tests.md#the-tests-that-changed-with-portals-borrowed-keys-late-notices-and-groups).
