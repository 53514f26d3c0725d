# Two renames wait for each other

Broken: that hosts which race on a name get the answers of one host. Fixed. Found by the tester of the core.

**How it showed.** One host renamed p/E over the empty directory p/D, while another renamed p/E to p/D/E. Both hung for 75
s, and one or both then got EAGAIN. A third host's unrelated move of a directory waited 72 s. It is rare by accident, but
any user with a login on two hosts can repeat it.

**Cause.** The order of locks. The first holds D's lease (`hold_outgoing`) and waits for the lock on the name p/E. The
second holds that lock, and the one on moving directories, and waits for D's lease in `wait_for_remover`
(src/names/tree_rules.cc).

**Fix.** Whoever finds a directory in removal gives up all that it holds, waits for the remover, and begins again.

**Test.** `test_two_renames_of_one_directory_do_not_wait_for_each_other`, in `tests/filesystem/test_racing_hosts.py`, hangs
without the fix.

**Cost.** Such a change locks its names twice.

**Attacks.** Six programs on three hosts made 20,000 renames, creates and removals of 14 paths, through 20 restarts. None
took over 0.3 s or got EAGAIN, and the volume was consistent.
