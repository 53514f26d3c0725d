# A flood and its neighbours

**The problem.** A quiet image's p99 was several ms beside one at depth 128. Most of that was the
benchmark: both guests were one thread. With a process each, the real fault showed. Beside 1 MiB
writes at depth 32 the quiet p99 was 25 to 35 ms. An image could have 64 commands under way, whatever
their size, so the quiet one queued behind 16 MiB for the lane and then behind 16 MiB in the socket.

**Tried.** Nothing overtakes what is in a TCP stream, so a priority would not help. The flood has to
wait before it is sent. vhost-user-blk, 200 us, medians of five rounds on a shared machine:

| In flight for one image | Beside 4 KiB: p99 ms; flood's writes/s | Beside 1 MiB: p99 ms; flood's MiB/s |
|---|---|---|
| thick, a session for each image | 0.49; 68,500 | 0.52; 1,360 |
| 64 commands, as it was | 0.59; 197,000 | 24.5; 1,860 |
| 64 commands, 4 MiB | 0.65; 201,000 | 1.98; 1,570 |
| **64 commands, 2 MiB** | 0.58; 200,000 | 1.37; 1,310 |
| 32 commands, 1 MiB | 0.56; 113,000 | 0.75; 1,070 |

Alone, the quiet p99 was 0.49 ms. The losers differ only in `most_in_company` (`image/fair_share.cc`).

**Chosen.** Each image has a line of its own. Alone on its host it may have 64 commands and 8 MiB in
flight. For 5 s after another image was used, 2 MiB. Several busy images divide 64 commands and 4 MiB
for each path, down to 8 commands and 512 KiB each. Flushes and zeroing take their turn too; they had
no bound before. Only a unit test covers several floods at once.

On a quiet machine (99430f1 against d46305a, five rounds, p99 in ms):

| Beside | thick | before | after |
|---|---|---|---|
| nothing | 0.91 | 0.79 | 0.82 |
| 4 KiB writes at depth 128 | 2.92 | 2.13 | 2.26 |
| writes with fsync at depth 32 | 1.45 | 0.89 | 0.85 |
| 1 MiB writes at depth 32 | 5.37 | 31.3 | 2.24 |
| The heartbeat's delay under both floods | | 4.3 | 2.3 |

**The price.** In company, the large flood falls from 1,630 to 1,100 MiB/s (thick: 1,200), and on a
slower array by more: 2 MiB for each round trip is its limit. Sequential growth alone made 1,000
MiB/s against 1,040.

**A wrong turn.** The first version halved the small flood's rate. The device's budget, which it
reuses, woke one waiter for each turn of the loop, so every command left in a packet of its own.
`base/budget.h` now wakes all that fit.

**Still missed.** A flood is still felt: 2.7 times the calm p99. The small flood's share of that did
not change, and thick, with a session for each image, suffers as much. Through FUSE the median beside
large writes fell from 35 to 1.4 ms, but the p99 only from 58 to 18 (three short rounds, busy
machine). The likely cause is that the kernel hands over all images' requests in one queue.

**Not tried.** A second session for large transfers. It would double every host's registrations,
which arrays limit.
