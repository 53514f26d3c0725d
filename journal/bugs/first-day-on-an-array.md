# Six habits of other arrays stopped the first day

**Found by.** An independent reading of the code against the sources of Linux, SCST and multipath-tools. No real array was run.

| Habit | What happened | Fix |
|---|---|---|
| One port answers 2/08/00 | 2,186 of 2,219 writes failed beside a sound port. | The command tries each other port once. A port is avoided only if another has done what it failed. A flush that is repeated counts as a failed write-out, so its change is sent again. |
| A port is on standby | `qualify` failed seven checks. | It tests through the active ports. |
| New firmware lists one more name | Every path went down. | One shared NAA name is enough. Files are still named after all the names, since a running daemon's must be found (D470). |
| A long command gets a Reject PDU | 4,135 logins in 30 s, and no end. | The Reject's header names the command. Its second rejection halves the limit for the Device's life; the usual lowering would be forgotten at the very next login. |
| A portal does not show the LUN | The mount failed. | That path is down, and not unfit. |
| A name may have four sessions | `qualify` called the LUN unfit. | It races with those that fit, and hangs them up afterwards. |

The first fix for a failing port tried only ports that were up at that moment. An independent test found that a notice takes the sound ones down
first, and guests then got EIO. So a command now waits up to 10 s for a port that is logging in.

`qualify` still moves only 32 KiB at a time, since a daemon now finds the limit by itself.

**Test.** `tests/storage/test_array_habits.py`, `tests/guests/test_array_families.py`.
