# Two tests relied on what had just changed

Broken: the tests. Fixed. Found by the first run of the gate.

| Test | Cause | Fix |
|---|---|---|
| `ClonesOnDisk` and `LostRecordOfAChain` | They deleted templates that still had snapshots. Only a switch for tests had allowed that, and it is gone. | They delete the snapshots first, as a user must. |
| `test_a_guest_that_was_left_frozen_is_thawed_by_the_next_night` | The guide's job now asks `virsh` for the disk, and the test's `virsh` took that for a freeze. | It names the disk. |

No assertion changed.

**Cost.** None.
