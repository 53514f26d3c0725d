# One version for all saved state

**Result.** All that a daemon saves for the next has one version, and a test fails if a layout changes within it. A planned
restart refuses a program of another version, and one that is started all the same runs the keeper's program in its place. This
holds.

## The problem

The table, the tokens, the exports' sessions and QEMU's inflight areas each had a version, and the exports' records had defaults for missing keys.
The unflushed writes had nothing. One added field there made the next daemon take its predecessor's record for a stranger's, and every guest failed.
Even a mismatch that was noticed was noticed too late: the old daemon was dead, and the operator had 20 s to install it again.

## Options

| Option | Against it |
|---|---|
| Read every earlier version | Each change would need a converter and a test against an old program, for state that lasts a tenth of a second. |
| A version for each store | Four answers to one question, and we had forgotten the fifth. |
| Check in the old daemon, when it gets the signal | systemd cannot be refused: it waits, and then kills. And nothing checks before a crash. |
| **`atsfs restart` checks, and is the unit's reload** | needrestart says `systemctl restart`, and a crash after the package's upgrade asks nobody. |
| **The new program runs the keeper's in its place** | The restart seems to succeed, and only the log and `atsfs hosts` say that the version is the old one. |

The last two were built. The keeper is always of the version that wrote the state, and its file lives as long as it does, so
the new program finds it in `/proc`. The earlier program gets the same arguments and settings, and fails if it does not know one of them.

At first the keeper passed its program along with the mount. But no keeper that was already installed did so, and the very next upgrade
ended every guest, as a trial with 029c4ce showed. That version still names a deleted file to its keeper when it has been started in this way,
so under `--background` or fstab it outlives one such restart and not a second.

With no keeper there are no open files to save, and a daemon drops the run directory's state of another version, as a reboot would.
That costs the exports. A guest that waits on one is refused even when it has been exported again, since its inflight area has the old version.

## Two stores

Each front end had made its own store, and each had its own way to name, replace and drop files. `SavedState` now hands out
descriptors and memory files, which the keeper holds, and records, which are files in the run directory. One store was considered, and not built:

| Option | Against it |
|---|---|
| All with the keeper | An export outlasts an unmount, and a guest that lost its disk with the mount must stay refused. |
| All in the run directory | Descriptors cannot go there, and the mount's table is needed before the array has said which directory is ours. |
| Records in one mapped file, like the mount's table | A full `/run` would be a SIGBUS in place of an error, and one damaged byte would cost every export. |

The mount's table and an export's conversation are the same kind of memory file. Descriptors that nobody claims are let go once
every front end has started; the exports used to do that, and would have closed those of any front end that came after them.

## The test

`static_assert(sizeof ...)` was what we had, in two places. It misses a field that fits into padding, two that change places, and a reordered enum.
A hash of the headers would ask for a new version, and so for a drain of every host, at each new comment. So the test has the compiler
describe the saved types and all that they contain, and compares that with a list. It cannot see a change of meaning, nor a new store that nobody has named to it.

## Reading the last release's state

The version went from 8 to 15 in a few weeks, and each step made operators empty every host. So the first option above was taken after all,
in a form that needs no converter: a released field keeps its place, and a new one goes where an older daemon left zeros or nothing.

| Option | Against it |
|---|---|
| Tagged fields for everything | Requests, rings and the restart record are changed in place, by single stores that are their commits. They cannot be encoded. |
| Tagged fields for the shelves alone | A second list of each record's fields, to gain what a size in front of the record gains. |
| **A size in front of each record on a shelf, and spare zeros in the others** | A nested type cannot grow, so its new field goes at the end of the outer record. |

The version is stamped only when the new daemon has its own keeper. Until then the operator can still put the old program back.
The test of layouts refuses a field in an older version's padding, where that left garbage. No later release exists yet, so the test with
real daemons plays one by changing only the number. The step from version 14 could not be saved: tickets changed what a token means.
