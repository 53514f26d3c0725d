# A cancel failed between versions, or gave the name anew

The name of a failed migration stayed. **Fixed.** Found by a tester.

**How it showed.** With a daemon of c8361e0, `handoff --here --cancel` failed. That version's program, with a new daemon,
said that it had cancelled, and named the host again. Its `atsfs upgrade` had a new daemon switch on a feature that the
program lacks, so that it could not mount again.

**Cause.** [An earlier fix](cancel-names-a-successor.md) made the cancel a command of its own, and both sides forgot the
field. And a daemon added its own features to those that it was asked for.

**Fix.** The daemon heeds the field again. The program sends it if the daemon lacks the command, and its saved state is of
version 7 or later, all of which know the field. A daemon switches on only what it is asked for.

**Test.** `test_an_older_program_cancels_a_name_by_a_field`, `test_an_older_daemon_is_sent_that_field_only_if_it_knows_it`
and `test_a_newer_daemon_switches_on_only_what_the_program_knows`. Without the fix the target writes, the program exits with
1, and a feature goes on.

**Cost.** The control socket has two forms of one request.

**Attacks.** The case that first showed it passes. The daemon at the commit that began version 7 does know the field. `upgrade` was tried
with no real pair of versions.
