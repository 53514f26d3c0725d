# Threads on the data path

**Result.** A second thread in series made a quiet guest slower, so one thread did everything, in batches of eight and with no
spinning. It no longer holds: quiet guests are still served so, but busy ones move to [workers](workers.md), the
[batches grow](convoys.md), and the loop [stays awake after an answer](staying-awake.md).

**The problem.** One thread does everything for a host: front ends, maps, journal and iSCSI. With one
image at depth 32 it reached about three quarters of the bare LUN's rate, yet was busy only half of
the time. The profile put a quarter of its CPU time in being woken (`finish_task_switch`), and a
tenth in malloc, mostly for coroutine frames. My reading was that the 32 requests travel as one lump
from guest to daemon to array and back, so that each stage sleeps while another works.

**What was tried**, each behind a switch, in turns in one run: vhost-user-blk, 4 KiB at depth 32, a
200 us array, medians of five rounds. Thousands a second, and the server's CPU us for each request.

| | reads | overwrites | first writes |
|---|---|---|---|
| the bare LUN | 47.4 | 75.8 | 50.1 |
| thick | 27.1, 30.0 | 26.1, 31.9 | 32.0, 30.1 |
| one thread, as it was | 23.0, 20.3 | 36.9, 17.5 | 18.7, 24.6 |
| iSCSI on a second thread | 33.1, 20.8 | 31.8, 23.3 | 21.4, 25.6 |
| spin 50 us before sleeping | 37.3, 18.0 | 52.5, 14.9 | 27.8, 20.4 |
| spin 300 us | 32.2, 27.6 | 44.1, 21.7 | 28.2, 32.7 |
| send after every 8 commands | 39.4, 16.1 | 45.4, 15.3 | 26.8, 18.4 |
| frames from free lists | 28.0, 17.1 | 41.5, 15.5 | 25.7, 17.6 |
| spin 50 us, every 4, free lists | 42.2, 18.7 | 51.9, 17.9 | 28.4, 25.4 |

The machine was noisy: a few minutes earlier the unchanged code had read 44,000 and 57,000 a second.
So a difference of a quarter here proves little. In the storm (three rounds) the second thread moved
the median from 0.81 to 1.04 ms and the p99 from 1.53 to 2.06 ms: it adds two wake-ups to a request.
Through FUSE, sending after every 8 was slower (35.5 against 40.1 thousand overwrites).

**Chosen.** One thread, no spinning. The second thread makes the number worse. Spinning did no better
than small batches, and spends the cores that guests need. Frames come from free lists
(`base/frame_pool.h`), and the batches of eight are made in the vhost-user-blk queue, not in the
device, which leaves FUSE alone and lets the journal's write go with its batch.

The losers are `data-path-threads.patch`, against 9ffb34c. The environment variables `X_THREAD`,
`X_POLL` (us) and `X_BATCH` turn them on.

**Not tried.** A session for each thread. One session is one thread of the simulated array, which
tops out near 75,000 writes a second, so that is the next limit for one very busy host.

Later, [a trace](convoys.md) confirmed the lump, and the fixed batches of eight were replaced.
