# A handoff with no copy was forgotten (W186)

It was left over from [an earlier fix](a-handoff-died-with-its-host.md).

**Cause.** A handoff succeeded without its copy, and a lease with no copy was rebuilt as free for all.

**Fix.** A handoff that cannot be copied fails, and is taken back unless it replaced another. It goes on if no host can read the attributes, since no lease is mended then. Where there can be no copy, before the upgrade or beside full attributes, the mended lease is protected until an operator says otherwise. The copy now has `damaged` too, which was found by reading and has no test.

**Cost.** Two more reads for a handoff. Before the upgrade, a lost lease with no writer needs `atsfs unprotect`.

**Test.** `a_handoff_that_cannot_be_copied_is_refused_and_taken_back`, `a_protection_from_before_the_upgrade_outlasts_its_lease`.
