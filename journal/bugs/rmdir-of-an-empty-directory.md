# rmdir refuses a directory that was seen to be empty

Broken: that hosts which race on a name get the answers of one host. Fixed. Found by the tester of the core.

**How it showed.** A host saw a peer's unlink take effect, and its rmdir then gave ENOTEMPTY: once in 200 with no fault,
and always if one reply to the peer took 0.3 s. Two hosts that run `rm -r` on one tree can meet it.

**Cause.** `TreeRules::check_empty` (src/names/tree_rules.cc) counts a name that is locked but has no file as an occupant,
and waits only if its holder is silent.

**Fix.** The remover waits for that lock to go, and looks again. It keeps the lease meanwhile, since [nobody waits for that
under a lock](two-renames-deadlock.md) any more.

**Test.** `test_a_directory_that_was_seen_empty_can_be_removed`, in `tests/filesystem/test_racing_hosts.py`, gets ENOTEMPTY
without the fix.

**Cost.** A host of 0.2 does wait under its lock. If its create meets such an rmdir, both wait for 75 s, and one gets
EAGAIN.

**Attacks.** [Racing changes](two-renames-deadlock.md) left no name in a directory that had gone. Two hosts that tried
without pause to remove a full directory did not starve a third host's creates in it: the slowest of 205 took 0.5 s.
