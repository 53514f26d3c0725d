# A rename or an unlink that loses a race gets EBUSY

Broken: that hosts which race on a name get the answers of one host. Fixed. Found by the tester of the core.

**How it showed.** Two hosts replaced one file by rename, while a program on each only read it. The loser got EBUSY after
2 s, in 6 races of 6. With unlink, 5 of 6 got EBUSY for a name that was gone.

**Cause.** The loser waits in `hold_outgoing` (src/names/name_changes.cc) for the lease of the file that it resolved. The
winner has made that an orphan, and keeps its lease for its reader. The name is never resolved again.

**Fix.** When the wait for the lease runs out, the name is resolved again, and the attempt is repeated if it no longer leads
to that file.

**Test.** `test_a_file_that_is_only_read_can_be_replaced_by_two_hosts_at_once`, in `tests/filesystem/test_racing_hosts.py`,
gets EBUSY without the fix.

**Cost.** The loser still waits for 2 s.

**Attacks.** [Racing changes](two-renames-deadlock.md) got no EBUSY. A model of each client's own names, some of them held
open, stayed exact through 153 faults.
