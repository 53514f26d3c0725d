# Requests in convoy

**Result.** A guest's 32 requests travelled as one lump, so each stage waited for the whole of the one before. Batches that start
small and grow, and a short look at the ring after answers, took overwrites at 200 us from 65,000 to 85,000 a second. It holds,
but for the sizes of the batches, which [now grow more slowly](workers.md#pacing-on-a-worker).

**The problem.** With one image at depth 32 through vhost-user-blk and a 1 ms array, overwrites reached
0.84 of thick, although they cost a third of its CPU time. Nobody knew why.

**Where the time went.** A preloaded library stamped every socket and event call of guest, server and
array. Mean us for an overwrite, over the rounds in which the counts lined up (one to four each):

| | to the array | inside | back | reply to next command | cycle |
|---|---|---|---|---|---|
| thick | 14 | 1,011 | 37 | 175 | 1,237 |
| before | 51 | 1,037 | 58 | 350 | 1,496 |
| after | 22 | 1,020 | 30 | 114 | 1,186 |

The trace showed 100 interrupts for 3,072 requests. All 32 travelled together: the daemon held the
interrupt while it read more replies, the guest then prepared 32 requests before its kick, and the
daemon slept meanwhile. Each stage waited for the whole of the one before. QEMU is too slow to form
such a lump. Locks, the unflushed log and the lanes had no part in it.

**Tried.** Thousands of overwrites a second, and CPU us for each. Medians of five or seven rounds, from
four runs on a shared machine, in which thick made 24 to 25 (32 us) and 40 to 50 (23 us).

| | 1 ms | 200 us |
|---|---|---|
| as it was: batches of 8 | 21.5, 13 | 65, 10 |
| batches of 1 | 25.3, 23 | 51, 20 |
| batches of 2 | 23.7, 15 | 73, 13 |
| an eighth of those waiting | 25.5, 20 | too noisy |
| the loop spins for 50 us | 20.6, 15 | 78, 12 |
| the loop never sleeps | 24.3, 42 | 82, 12 |
| look at the ring, 5 us for each answer | 20.6, 17 | 78, 12 |
| the same, and interrupt at once | 21.4, 18 | 81, 11 |
| both, with batches sized by the recent rate | 25.5, 20 | 86, 11 |
| **both, with batches of 1, 2, ... 8** | 25.6, 17 | 85, 12 |

Small batches cure the slow array, and looking cures the fast one. Growing batches need no clock and
no guess at the machine's speed. Looking is paid for by answers, so an idle host, or a guest at
depth 1, does none. The losers are `convoys.patch`, against 3fc3ce3, behind `X_` environment variables.

**My wrong guess** was that this would hold on an idle machine. There, at 1 ms, the rate was either
25,000 or 18,000. That machine's kernel packs a light load onto one core (`sched_vcpu_pack`): in half
to three quarters of the samples the daemon shared one with guest or array, and then nothing can
overlap. Thick seems to escape by using more CPU. So did batches of 1, which I rejected: they lose at
200 us. The daemon now gives up the core between looks, which saves 3 to 4 us of CPU in that state.

**Results**, on a quiet machine, for reads, overwrites and first writes. "Apart" gives guest, server and
array their own cores, for every subject alike. Five short rounds, and two such runs at 1 ms.

| | before (99430f1) | after | thick | bare LUN |
|---|---|---|---|---|
| 200 us, apart | 56.9, 63.0, 47.7 | 76.0, 82.4, 62.6 | 56.1, 48.8, 45.8 | 64.3, 80.9, 78.5 |
| 200 us, left to the kernel | | 66.0, 76.7, 57.8 | 52.3, 44.2, 38.7 | 60.7, 76.7, 73.9 |
| 1 ms, apart | 21.3, 23.3, 20.8 | 24.8, 26.6, 24.9 | 21.0, 25.1, 24.9 | 21.9, 24.0, 22.8 |
| 1 ms, left to the kernel | | 19.4, 18.6, 18.4 | 18.1, 22.3, 22.5 | 23.5, 23.2, 21.4 |

The bare LUN is no limit here, because its load tool travels in convoy too.

**Still missed.** The last row: 0.83 and 0.82 of thick for writes, and 0.8 of the bare LUN, which is no
better than before. And CPU time: at 1 ms, apart, it rose from 11, 15 and 16 us to 19, 23 and 30,
against thick's 17, 28 and 31, so reads cost more than thick's. At 200 us it is 0.6 to 0.8 of thick.

**The storm** took 1.63 ms (1.55 to 2.16) against 1.54 (1.52 to 2.64) before and thick's 1.57, in seven
rounds, with other changes in between. The ranges overlap, but a loss of 5% is not ruled out.

## Why first writes cannot be three times qcow2's

With subclusters, lazy reference counts and cached tables, qcow2 is as fast as thick at first writes
that nobody flushes: 24,900 a second at 1 ms. 32 requests that each take 1 ms cannot exceed 32,000, so
the ceiling is 1.3 times, and we make 1.0 (apart). At 200 us qcow2 makes 41,000 to 50,000 and the bare
LUN 69,000 to 79,000, so the ceiling is 1.6 to 1.7 times, and we make 1.2 to 1.4.
