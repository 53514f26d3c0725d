# A replay with no lease that was cut short could never be finished

**Found by.** Seed 70002979.

**How it showed.** A dead host was never taken over: "a map lacks records, and its lease is destroyed". The lease's mending waits for that takeover.

**Cause.** With no lease, only a root page that lacks a record shows that the victim still holds the file. The replay wrote the root beside the leaves. If only the root arrived, the next replay had lost that proof.

**Fix.** Such a replay writes the root last.

**What remains.** The writer's own checkpoint, or a replay while the lease was sound, can leave the same state: D430. It is not taken for the victim's, since [a release can lack its record](replay-guesses-a-release.md), and the leaf may then be a later holder's. To order every checkpoint would cost each two more round trips, and a leaf can change again meanwhile. Neither was tried.

**Cost.** Two more round trips for such a file.

**Test.** `a_replay_with_no_lease_goes_on_after_it_was_cut_short`. `a_writer_that_dies_in_a_checkpoint_is_taken_over_with_no_lease` is expected to fail.
