# Commands for snapshots take effect once

**Problem.** A command repeats itself after a fence or a restart, and a daemon asks again when an image's holder changes. Both rested on "all work may be done twice".
That holds only while nobody acts on the first effect. An independent test lost fsynced writes to a second rollback, and a new snapshot to a second delete.

**Decision.** A command first asks what its names mean, which changes nothing: its *aim*. Every attempt brings that aim.
The table of snapshots keeps the ids of requests whose effect no row shows, in the same write as that effect.

| Command | Fault before its effect | After it | In doubt: one copy of the table |
|---|---|---|---|
| create | takes it | succeeds; if it was deleted since, it stays so | undone by its holder, or kept by the next |
| delete, `-r`, `--all` | deletes that epoch and identity | succeeds, and spares a namesake | finished if a reader can have seen it |
| rollback | rolls back, if the table's epoch has not moved; else fails | at most cuts zeros at the end; succeeds if the size is the snapshot's | finished if a reader can have seen it |
| clone | clones that snapshot, if the directory is unchanged; else fails | succeeds if it finds its own clone; else fails | the mark "clonable" is finished |
| flatten | goes by the file's id | a flat file stays flat | no table is written |
| resize | grows to a fixed size | succeeds; [fails if the size was changed since](bugs/repeated-resize-and-create.md) | no table is written |

`tests/simulation/scenarios/commands_once.cc` cuts the first three off at every step, and refuses each copy of the table.
`tests/filesystem/test_commands_once.py` loses the real program's answer, also for a clone.

**Not chosen.**
- Telling a deleted snapshot by a gap in the epochs needs no new field. But a crash between a cut and its seal leaves such a gap too, so ordinary takeovers would fail commands.
- Making a rollback again while no version has been opened since. It was built, and refused too often: the scrub after a crash opens one.
- Always settling a failed write forwards. A command that had reached neither copy would then take effect after it had failed.

**Cost.** One more exchange with the daemon and a read of the table for each command. A delete takes one lock, and a rollback four. None of it was timed, and guests' requests are untouched.
A repeated clone fails if anything else has changed its directory. The list and the locks of snapshots need the feature `clones`, which no release has had.

**Limits.** The list has at most 64 requests, in the room that the rows leave. Without its entry, a repeated rollback fails, and so does a repeated create on an upgraded volume.
A rollback that is finished by a repetition may not admit the memory that was saved with its snapshot; another rollback does.
