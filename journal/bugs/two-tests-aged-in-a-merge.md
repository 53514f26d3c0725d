# Three tests relied on what had just changed

Broken: the tests. Fixed. Found by the first whole runs afterwards.

| Test | Cause | Fix |
|---|---|---|
| `ClonesOnDisk` and `LostRecordOfAChain` | They deleted templates that still had snapshots. Only a switch for tests had allowed that, and it is gone. | They delete the snapshots first, as a user must. |
| `test_a_guest_that_was_left_frozen_is_thawed_by_the_next_night` | The guide's job now asks `virsh` for the disk, and the test's `virsh` took that for a freeze. | It names the disk. |
| `test_file_exports_under_random_faults` | Its client asked for a running guest's ticket without `--process`, which is now refused. | It names that guest's process, as the changelog says. A first attempt named the client's own. |

No assertion changed.

**Cost.** None.
