# A history could end with no migration of some kind

**Found by** listing when the guests of `test_file_exports_under_random_faults[outages]` migrate, on an overloaded machine. The test demands one migration without locks.
Most runs had about 8, but one had 2, and another had 1, in its last second. No run was seen to fail for it.

**Cause.** A migration that a fault breaks leaves its successor's name on the image for a minute. Its user waits to delete that image, and so is idle for the rest of the load. There are only two such users.

**Fix.** Users leave a mark in the run's folder for each asserted kind of migration. If one is missing at the end of the load, they go on until it is there, for at most a stale window plus a minute.
Runs that have all their marks end as before.

**Test.** With the migrating users held back until the end of the load, the four runs that have them still got every kind.

**Cost.** Such a run is longer, by 15 to 50 s in that trial.
