# Three checkers of the simulation raised false alarms

Broken: nothing in the system. Fixed. Found by the review of c8361e0.

**How it showed.** Seeds 1557100584, 1557102331 and 508004939 (P4), 1558006999 (P3) and 11008003327 (P4).

**Cause.** A source that first writes after a `--name-only` handoff was known by its descriptor, and any other source by its host. A write that keeps a predecessor's slot was not
noted if it landed after its rescue slot was deposed, though before that was drained. And a life's last write, acknowledged after its unmount began, counted as a rival of its own heir.

**Fix.** `HandoffHistory::may_be_source` goes by the host for both. `FenceWatcher` notes the slot's new occupant at that write. `LeaseHistory::check_carried` leaves out the dead life itself.

**Test.** Those seeds, at c8361e0. The mutations show that each checker can still fail.

**Cost.** None.

**Attacks.** With only these changes to the checkers, c8361e0 passes all five seeds. The 44 mutations that break P3 or P4 in a scenario still do. See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-unmount-replay-the-red-seeds-and-the-run-directory).
