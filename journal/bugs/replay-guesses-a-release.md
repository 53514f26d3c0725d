# A replay with no lease guessed who held the file

Broken: P1. Fixed, for journals that this version has written. Found by a tester.

**How it showed.** A lease was destroyed, and the array had put back an old root page in both places. The replay wrote a live peer's map, and 10 of 10 fsynced writes were gone.

**Cause.** [With no lease](one-damaged-record-ends-every-guest.md), a root page that lacked a record was taken for proof that the victim still held the file.

**Fix.** Between a tenure's last checkpoint and its end, the journal gets a record of the release, if a replay could still meet the file's records. A replay that finds it last
leaves the file alone. It is an empty `discard` of tenure 0, which every version passes over, so it needs no feature. For the same reason its absence proves nothing, and the
older rules still decide then. So they do if the release had to go without it: on a full array, or with a full journal while checkpoints fail. The old loss then takes
that fault beside the three damaged records.

**Test.** `DamagedTakeover.NorOneWhoseRootHasTwo`; without the fix the replay writes the map. Its neighbours wipe the record, and so still test the older rules.
`test_a_sound_image_is_released_while_another_keeps_the_journal_full` and `test_nor_does_a_full_array_hold_up_a_release` time out if the release insists on its record.

**Cost.** One more write of the journal in the close or handoff of a file whose map has changed in the last second or two. If a full array refuses that write, it stays queued, and the host's
other releases fail until there is room, as they do after any refused record.

**Attacks.** Journals with releases were replayed by a peer, by a restart and by a repair, of c8361e0, 6366beb and this version, with the lease intact and destroyed. All 18 cases kept every write, and `check` found them consistent.
Two new losses of availability were found. While another file's checkpoints fail and the journal is full, a sound image cannot be released. And a release that a thin array refuses stays queued, so that
the close of another image, which was only overwritten, fails too, until the array has room. In both cases a peer used to have the image at once. The first is mended, and the second for the image that is closed first.
