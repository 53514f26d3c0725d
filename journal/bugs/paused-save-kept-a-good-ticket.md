# A write on its own host did not void the save of a paused guest on a socket

**Found by.** An independent test of guests.

**How it showed.** A tool added a file after the save, and the restored guest destroyed it.

**Cause.** A socket's guest was believed to end its hold as it is saved. A paused one sends no message at all.

**Fix.** While its rings have its present ticket, a write treats it like a guest with no locks: the ticket changes to its live form, which no save has.

**Test.** `test_a_write_on_its_own_host_voids_the_save_of_a_paused_guest`.

**Cost.** None is known, and none was measured.
