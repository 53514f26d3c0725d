# A peer writes a file that a dead daemon has just replaced

Broken: that ordinary programs get no wrong answer. Fixed.

**How it showed.** A daemon died between a rename's commit and the unlinking of the old file. A peer that had that file open wrote to it with success.

**Cause.** Only the renamer's lease kept writers out between the two steps.

**Fix.** A claim that follows a writer who never released first looks up the file's name, and fails with `ESTALE` if another file has it. Our first
version also finished the rename. That made the write wait for a command which the sweep sends anyway.

**Test.** `test_a_peer_cannot_begin_to_write_a_file_that_a_dead_daemon_has_replaced`, and the mutation `claim_checks_an_ended_writers_name`.

**Cost.** A lookup in the first claim after a takeover.
