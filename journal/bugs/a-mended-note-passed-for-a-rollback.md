# A mended note of the settings passed for a rollback (D41)

A reading found it. A host fenced itself at its next login.

**Cause.** It healed the page by a plain write, which the device keeps as a witness. A peer's new note then looked like the loss of that write.

**Fix.** It uses the command for zeroing, which is no witness.

**Test.** `a_note_of_the_settings_that_a_peer_rewrites_shows_no_rollback`.

**Cost.** None is known, and none was measured.
