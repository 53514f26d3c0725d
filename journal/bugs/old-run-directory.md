# An old run directory undid fsynced writes

Broken: P1, and "a node that comes back with an old or empty disk catches up before it answers". Fixed. Found by the review of c8361e0.

**How it showed.** A daemon was killed, and its run directory was put back as it had been a few seconds before. The next daemon sent the
unflushed writes of that moment again: over the host's own later fsynced write, and over a peer's, in an image that the peer held.

**Cause.** The copy was trusted if it named the predecessor's incarnation. Nothing said how old it was within that life.

**Fix.** `unflushed` counts its changes, and those of the records beside it. So does a *witness*: a word of System V shared memory, which
the lock file names and which lasts until a reboot. Both counts rise before anything relies on a change. A file that is not level with its
witness is wiped, which is the known case of a lost file: nothing is sent again or adopted, and every guest gets errors.

A count on the LUN would be a heartbeat behind, or cost a command for each write. The keeper is gone in just the case in which the run
directory is needed. A file in `/dev/shm` could be restored with the rest.

The witness does not date the records of exports or guests if they are put back without `unflushed`. An export's token is still checked
against its lease on the LUN. A snapshot of a whole machine with its memory takes the witness along.

**Test.** `tests/filesystem/test_old_run_directory.py`. Without the guard `older_run_directory_is_not_used`, the peer reads the old bytes.

**Cost.** Two stores for each logged write, and one segment for each run directory. The keeper [now holds the witness](witness-dies-with-the-daemon.md).
The saved state has a new version.

**Attacks.** The first case is gone. In 469 kills under load, with power cuts, no directory was wiped in error and no write was lost. But an orderly restart, with the keeper alive, ends every guest if the
segment was marked for removal (as by `ipcrm -a` or `kernel.shm_rmid_forced`), although `atsfs restart --check` passes. And any user who takes all 4,096 segments keeps the first mount from starting.
