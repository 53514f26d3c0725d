# One format, and converting older volumes

**Result.** The 14 features of ed8c2640 are part of the format. A mount refuses a volume that lacks one, and `atsfs upgrade URL` converts it while nobody is mounted.
The switch stays for `dated_sizes` and `lone_pages`, which ed8c2640 does not know, so its daemons are still replaced under their guests. This holds.

## The problem

The code asked 79 times whether a feature was on. Each "no" was a second product, which only tests that built an old commit ran: guests with no tickets,
snapshots that nothing could hold, slots that could not be reused, inodes with no copy. Several losses existed only there.

## The order of a conversion

| Order | Why not |
|---|---|
| Set the bits, and let the next mount recover crashed hosts | A stalled older daemon would run beside present ones, which no longer allow for it. |
| Take over the crashed hosts, and then set the bits | The takeover writes fields that c9a541fd refuses. Cut off there, it leaves a volume that seems to be the old release's, and is not. |
| A mark in the superblock, "being converted" | It works, but is a bit that must go off again, and repairs and menders only ever add bits. |
| **The newest features first, then the takeovers, then the rest** | Chosen. No older release knows the newest, and no present one mounts without the rest. So the mark costs no field. |

The first step uses the proposal of [the switch](format-changes.md), so an older joiner and a conversion never both win. Before it, a host that has not unmounted is watched for a grace.
The conversion ends by giving each inode its copy, which the first mount would otherwise do.

## What older releases leave that no record shows

- **A guest's open snapshot (L150).** No daemon outlasts a conversion, and the saved state of 3b9bbe59 is no longer read. What is left is a guest that reloads have carried from 3b9bbe59 through ed8c2640.
  Holding every snapshot that the kernel has looked up would cover it, but would refuse deletions for every user of ed8c2640 until the kernel forgot the name. It was not built.
  Nor can a reload be refused for such mounts alone, since ed8c2640's saved state does not say which release made the mount. So a daemon now [searches descriptors, or holds such snapshots](bugs/snapshot-deleted-under-a-fenced-guest.md) if it cannot.
- **A killed command's queued writes (L196).** The conversion asks the array whether one key admits a name at every portal, and then needs `--no-old-writes`. What is left is a LUN that is never converted.
- **Who had which initiator name under c9a541fd.** A joiner used to work that out from slots and events. Now it is refused until it, or the conversion, has the operator's word.
  The conversion writes that word into the superblock, so one is enough for all hosts.

## What went with the flags

Credentials made of a tenure and a count of handoffs, the slot that waited for an upgrade, inodes that a mender remembered without their rights, the assumed limit of keys,
the repair's allowance for 0.2, and the saved states 16 and 17. A volume that lacks `handoffs` or `stale_guests` is no longer read.

## Tests

`tests/stored/` has a clean and a crashed volume of each release, and one that is half upgraded, of about 12 KiB each. Only tests that run a daemon of ed8c2640 still build it.
One more is full, and crashed in an overwrite. The stories in which a real c9a541fd or 3b9bbe59 left writes on their way went with those builds, so the rules for such slots in `name_history.cc` have only the stored volumes and unit tests.
