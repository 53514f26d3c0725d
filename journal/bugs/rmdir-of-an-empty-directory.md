# rmdir refuses a directory that was seen to be empty

Broken: that hosts which race on a name get the answers of one host. Open. Found by the tester of the core.

**How it showed.** A host saw a peer's unlink take effect, and its rmdir then gave ENOTEMPTY: once in 200 with no fault,
and always if one reply to the peer took 0.3 s. Two hosts that run `rm -r` on one tree can meet it.

**Cause.** `TreeRules::check_empty` (src/names/tree_rules.cc) counts a name that is locked but has no file as an occupant,
and waits only if its holder is silent.

**Fix.** None yet. Suggested: give up the directory's lease, wait for that lock to go, and try again. Waiting under the
lease would deadlock with a create.

**Test.** `test_a_directory_that_was_seen_empty_can_be_removed`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
