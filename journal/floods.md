# A flood and its neighbours

**Result.** Each image waits in a line of its own, with at most 64 commands and 2 MiB in flight while others are in use. A quiet
guest's p99 beside a flood of large writes fell from 31 to 2.2 ms. It holds, but for the mount's buffers, which are
[now bounded](request-memory.md), and the single session: a host [now has several](fixed-sessions.md).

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

Alone, the quiet p99 was 0.49 ms. The losers differ only in `most_in_company` (`map/fair_share.cc`).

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
large writes fell from 35 to 1.4 ms, but the p99 only from 58 to 18. The rest of this entry is about that.

**Not tried.** A second session for large transfers. It would double every host's registrations,
which arrays limit.

## Through FUSE

**Where the neighbour waits.** We timed every `read` of `/dev/fuse`. Each flood had one long turn of the
loop, its first: 27 to 43 ms, in which the daemon copied all 32 writes. No later turn took 2 ms. The kernel
has one queue for all files, and the only way past a write is to read it. A MiB took 0.4 ms into a buffer
whose pages were present, and 1.1 ms otherwise. Three buffers in four were not, because small requests
used the same pool, shuffled it and overflowed it.

So the p99 is one stall in a round of one second. A guest that writes in bursts would cause it each time.

**Tried.** A quiet machine, 200 us, three runs of three rounds. The median of the runs' medians, and the
worst round. All are in [floods-fuse.patch](patches/floods-fuse.patch), against 207c288, behind `X_` variables.

| | Beside 1 MiB: p99 ms; MiB/s | Beside 4 KiB: p99 ms; writes/s |
|---|---|---|
| `baseline` | 39 (65); 1,380 | 3.1 (4.0); 60,700 |
| as it was | 13.8 (20); 1,100 | 3.3 (4.3); 63,400 |
| a turn ends after one large write | 15.9 (32); 1,110 | 3.1 (4.5); 67,600 |
| 16 requests in a turn, not 64 | 11.3 (16); 1,080 | 4.1 (5.5); 63,100 |
| every buffer faulted in when it is made | 2.3 (4.8); 1,130 | 4.1 (86); 63,000 |
| the same, on huge pages | 2.2 (4.4); 1,160 | 4.9 (25); 63,400 |
| writes of at most 512 KiB | 14.6 (18); 1,270 | 2.8 (5.2); 61,000 |
| the same, spliced into pipes and copied in slices | 5.8 (9.5); 1,310 | 3.1 (3.4); 61,400 |
| 32 commands in company, not 64 | 14.7 (17); 1,100 | 2.2 (2.4); 50,200 |
| 16 commands | 10.2 (16); 1,070 | 1.7 (2.3); 26,000 |

**Chosen: two sizes of buffer.** Warm buffers are the cure, but warming all of them moves the stall to the
small flood, and costs a MiB for each request in flight. Now requests of up to 32 KiB have a pool of their
own, so a large one gets what the last large one left. A small write is copied once more for that, and the
new pool could keep 16 MiB ([now less](request-memory.md)). 4522252 against b9b273f, a quiet machine, five runs of three rounds each, in turn:

| Median (range) | before | after |
|---|---|---|
| p99 beside 1 MiB writes, a daemon's first flood, ms | 18.7 (17.6 to 26.2) | 11.5 (9.4 to 18.4) |
| the same, later floods | 14.6 (7.9 to 22.0) | **2.7** (2.0 to 5.8) |
| p99 beside 4 KiB writes | 3.2 (2.5 to 4.3) | 3.3 (2.1 to 10.7) |
| one image, thousands of reads a second | 36.6 (29.3 to 38.8) | 34.5 (29.1 to 40.5) |
| overwrites | 40.9 (34.8 to 47.8) | 40.9 (33.6 to 49.2) |
| first writes | 29.8 (26.7 to 38.5) | 28.8 (24.8 to 34.6) |
| sequential growth, MiB/s | 980 (830 to 1,390) | 1,170 (840 to 1,390) |

In the round with 10.7 ms the quiet image was slow alone too. On the busy development machine, on four cores, the
p99 beside large writes fell from 35 (33 to 42) to 14 (9 to 22).

**Still missed.** The neighbour still waits for the copy of a burst, and a daemon's first burst is cold.

**Splicing** is the only option that lets a neighbour overtake. But a write of 1 MiB needs 257 slots, so a pipe
of 2 MiB, and that takes `CAP_SYS_RESOURCE`, which our test machines withhold. We would have shipped a path
that no test runs. Writes of 512 KiB fit, but a half cannot [fill a hole without zeroing](dry-pool.md). It is
also 200 lines, and the patch has had no test but this benchmark.

**The small flood is no slower than at `baseline`.** The 5.0 ms against 3.2 did not come back when the two took
turns (first two rows). The daemon's thread is saturated: the kernel's work on replies takes 36% of it, and reading
requests 13%, and `baseline`'s profile is much the same. The neighbour's median is about the time of one batch
of 64, so it follows the machine's speed. Smaller batches help (last two rows), but cost the flood a fifth or more,
and a slow array would make that half. We left it.

**Wrong guesses.** That shorter turns would help: they do not move the neighbour up the kernel's queue. And that
splicing would win. It probably still pays for the cold buffers, only in slices; we did not try both together.
