# The histories' excuse for a full array's EIO

This verdict on 646621f5 is model-labelled, by a reviewer who wrote none of it.

**It is at least as strict as before.** Each of its three changes only takes excuses away.

| Change | Can it raise a false alarm? |
|---|---|
| A guest's write has no excuse. | Yes: see below. A live QEMU and a lock on byte 101 match the daemon's `is_qemus`, and an unlock is recorded as a close. |
| Another handle's synced write or truncate counts toward the least size. | None was found, by reading. A truncate that began later still lowers the size, whether or not it succeeded. |
| An open small file's write or truncate is excused only until it has succeeded once. | None was found, by reading. The file is one host's, the write ends at 800, and the truncate gives 1,000, so nothing shrinks it. |

**The false alarm.** The guest without locks records `start_qemu`, but its imitation of QEMU ends at once. The daemon then forgets that guest, and rightly answers as to any program.
On a real mount, with the second copy of a journal page refused, a growing write got these:

| Its descriptor | Answer |
|---|---|
| was never a guest's | `EIO` |
| was passed to a guest that has ended | `EIO`, which the checker would report |
| is a living guest's | `ENOSPC` |

`test_file_exports_under_random_faults[oddities]` has both that guest and a full array, so it could fail now and then. No run of it was seen to.

The reviewer's remedy is that such a start is recorded as `ends_at_once`, and does not make a guest. Those handles keep the narrower rule for sizes, so the checker is still stricter than before 646621f5.
Its story is `full_array_may_give_eio_once_a_guests_process_has_ended`.

The correction for a guest whose process has ended was read by the author of the first change. It gives back only a part of the old excuse, so the check is still stricter than 3b9bbe59's.
