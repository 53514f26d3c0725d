# A damaged sector 0 keeps hosts from mounting

J3 was broken. [Mending](../mending.md) has since fixed it, and the test below passes. Found by a tester of the operator's tools, who compared the documents with the programs.

**How it showed.** With sector 0 wiped and its copy whole, mounted hosts ran on and could restart. No other could mount,
and none could rejoin after a takeover.

**Cause.** A mount goes only by sector 0.

**Fix.** None was tried. The copy alone is not enough: it is ahead after a `grow` or an `upgrade` that was cut short,
so a new host could go by settings that its peers do not have.

**Test.** `test_a_host_mounts_by_the_copy_of_a_damaged_superblock`, which is expected to fail.

**Attacks.** None: there is no fix to attack.
