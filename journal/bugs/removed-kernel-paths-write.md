# The lost write of a removed kernel path was taken for dead

P1 was broken. Fixed. Found by the review of c8361e0.

**How it showed.** The only path was logged out and in again with a write inside the array. The write was sent again,
and its first copy landed over a later one that had been fsynced.

**Cause.** With one path, nothing recorded the loss. And a new path that had the old one's key was taken for the same
nexus, although an array that registers by name gives the key to any session.

**Fix.** The loss is recorded wherever paths can come and go. An inherited key proves nothing: the LUN is reset. On an
array that registers by name, no command can stop a write that is still in the fabric under a key that is in use, so that
remains [open](removed-paths-write-in-the-fabric.md).

**Test.** `RemovedPath.TheOnlyOnesWriteIsEndedToo` and `RemovedPath.AnotherNexusThatInheritsItsKeyHasEndedNothing`, each
with its guard off.

**Cost.** A reset when a path that may have lost a write is removed and comes back with its key.

**Attacks.** The first case was run again in an emulated host, and is gone. The rest was only read.
