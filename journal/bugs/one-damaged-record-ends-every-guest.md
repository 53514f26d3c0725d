# One destroyed lease or region kept a daemon from restarting

Broken: P5, that damage fails only the files that it concerns, and that a restart only delays calls. Fixed for a region and, but for rare cases, a lease; open for a map. Found by the tester of the fixes to takeovers.

**How it showed.** With one bad sector an orderly restart never ended, and the guests of sound images lost their files. After a death, those images gave EBUSY.

**Cause.** Since [an earlier fix](damaged-lease-drops-journal.md), a replay failed at any damage.

**Fix.** A CAW of the bytes over themselves tells damage from a misread. A destroyed region is passed over, since nobody takes it and a repair rebuilds it from the maps.
A file with a destroyed lease is still replayed, so its data is kept. A tenure ends only once both copies of the root reflect it, so a copy that lacks a record shows that
the victim holds the file. If neither does, a peer may hold it: nothing is written, and the replay succeeds only if no leaf lacks a record.

**Test.** `DamagedTakeover.*`; without the fix the slot stays at `fencing`. Without the guard `damage_is_proved`, `a_replay_skips_no_record_that_it_misreads` leaves blocks marked free.

**Cost.** A read and a CAW for each destroyed record. A destroyed map, or a lease whose holder nothing shows, still waits for a repair:
`test_a_destroyed_map_does_not_keep_a_daemon_from_restarting`.

**Attacks.** A destroyed lease or region, then a restart or a death, after growth, a discard, a truncate, a close, a delete, a reused index or a peer's writes: 27 of 30 runs went on
and kept every fsynced write. Two stuck at a file with no checkpoint, and one at an inode, which is the lease's neighbour, so **damage to a whole physical sector still stops a restart**.
**One old copy of the root makes the replay write a live peer's map.** With that write delayed, 10 of 10 fsynced writes were gone from a file that the repair set aside. c8361e0 keeps them.
That is mended: only the newer copy now shows who holds the file. `DamagedTakeover.NorOneWhoseRootHasAStaleCopy` fails without that.
With either copy old and the lease destroyed, 3 of 3 runs now kept all 10 writes. **If both are old, or one is old and the other destroyed, the replay still writes a live peer's map:**
with that write delayed, 4 of 4 runs lost all 10, from a file that the repair set aside. c8361e0 keeps them. It takes three damaged records of one file. [That is fixed too](replay-guesses-a-release.md).
