# Overwrites did not move a file's times

Broken: that rsync and tar get no wrong answer, that `stat` lags by at most 2 s, and that a restart only delays calls. Fixed, but
for the case below. Found by the tester of clients and connectors, by the tester of the operator's tools, and by the tester of the core.

**How it showed.** With no fault, a peer saw the time of a tenure's first write for as long as the file was open. After a
crash or a restart that time stayed for good. `rsync -a` exited with 0 and kept the old contents.

**Cause.** The time of a write was only in memory until a close or a release.

**Fix.** Once a second a writer puts it in the inode, which needs no flush, as a checkpoint of the root would. The sweep after a
takeover, and whoever next holds a dead writer's file, move the time on to now, unless the latest time [was set](set-time-is-undone.md).
The simulation does this too, [since later](../names-and-mending.md).

A write that follows a set time is [a bug of its own](write-hides-under-a-set-time.md).

**Test.** `tests/filesystem/test_what_backups_see.py`. Without the fix a peer's time stands still, and stays so after a restart or a crash.

**Cost.** A read and a compare-and-write a second for each file that is being written, four at a time on a host. A restart or a
crash moves the times of open files that had been written, even long before. No change of format.

**Attacks.** A last write moved the time after an eviction, a restart, an unmount, a new mount of the dead host, and a check with
`--repair`. One find: a `chown`, `chmod` or rename passes for a set time, so the open case follows those too, even in a planned
restart.
