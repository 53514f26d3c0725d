# Staying awake after an answer

**Result.** After an answer the loop stays awake for up to 250 us, if the guest's next request has usually come that soon. That
gained up to 38% where threads wake slowly, and lost 8 to 18% with every core busy. It holds, but for its guess that giving up
the core would cure slow overwrites, which [was wrong](workers.md#pacing-on-a-worker).

**The problem.** Through vhost-user-blk, a host with four first writes in flight, each followed by a
flush, made 0.76 to 0.85 of thick's rate. Nobody had traced it.

**Where the time went.** Guest, server and array stamped each write, which they knew by its data. Mean us on
the development machine, while it was busy with builds:

| | to the server | to the array | inside | data back | journal back | to the guest | the flush |
|---|---|---|---|---|---|---|---|
| thick, 1 ms | | 242 in all | 1,062 | | | 225 in all | 139 |
| atsfs, 1 ms | 98 | 221 | 1,122 | 194 | 48 | 99 | 165 |
| thick, 200 us | | 194 in all | 241 | | | 148 in all | 122 |
| atsfs, 200 us | 67 | 130 | 276 | 69 | 33 | 53 | 123 |

No one hop is to blame. A write and its flush wake a sleeping thread six times, and here that takes 50 to 100 us
each time. The flush sends no command, so it is two wake-ups and nothing else. We then trail by the journal's
record, which shares a session with the data, and by slower wake-ups at 1 ms.

**Tried**, each behind a switch, in turns. One host, first writes a second and the server's CPU us for each.
Medians of five rounds on that machine. The lines above and below the gap are two runs.

| | 200 us | 1 ms |
|---|---|---|
| thick | 5,290, 176 | 2,400, 210 |
| as it was | 5,100, 72 | 2,010, 123 |
| not waiting for the journal (unsafe; only to see its cost) | 5,720, 70 | 2,110, 110 |
| look at the ring for 50 us after every answer | 7,210, 85 | 2,200, 136 |
| the same, for 150 us | 6,940, 120 | 2,450, 150 |
| the loop spins for 50 us after any event | 6,260, 93 | 2,120, 147 |
| the same, for 150 us | 6,690, 116 | 2,190, 179 |
| the loop never sleeps | 7,040, 144 | 2,390, 421 |
| | | |
| thick | 5,600, 154 | 2,490, 182 |
| as it was | 5,230, 75 | 2,060, 113 |
| awake until the next request, for at most 150 us | 7,580, 62 | 2,190, 116 |
| **at most 250 us** | 7,230, 71 | 2,370, 127 |
| at most 400 us | 6,870, 72 | 2,390, 122 |

**Chosen** (`base/lookout.h`). After an answer the loop stays awake until the next request, but only if over three in four
of the recent answers were followed in time, and fewer than eight requests are in flight. It gains as much as never
sleeping, for about the CPU time of before, since being woken costs CPU time too. A fixed look would have been paid by every
request of the fleet. A guest that keeps to depth 1 and pauses for just under 250 us can keep one core busy.

**What it costs.** On a quiet machine that wakes threads quickly, with an empty volume (medians of four rounds):

| First writes a second | 1 host | 4 hosts | 48 hosts |
|---|---|---|---|
| 200 us: thick, before, after | 6,010, 5,970, 5,910 | 21,200, 22,700, 23,900 | 103,000, 130,000, **119,000** |
| 1 ms | 2,970, 2,890, 2,960 | 11,500, 11,300, 11,600 | 104,000, 115,000, 112,000 |

So there the target was not missed, the gain is at most 5%, and **with every core busy we lose**: 8% in this run, and 18% in
a second of ten rounds (149,000 against 122,000, and 76 us of CPU against 111), which came too late to change the code. Resting for 5 or 20 ms
after the core had been taken from us won little back (126,000 and 127,000). The storm's p99 was
1.23 ms before and 1.26 after; only half of its answers are followed, so the loop does not stay awake there.

**Wrong guesses.** docs/performance.md blamed thick's polling thread and its four sessions. Its flush is hardly quicker
than ours was. And [I had ruled out spinning](data-path-threads.md) from measurements at depth 32 alone.

## Two other misses, traced and not fixed

**Overwrites at depth 32, at 1 ms,** follow the number of cores on which the kernel runs guest, server and array. We sampled
that 35 times in each of eight rounds, on the quiet machine:

| | Thousands a second | Cores in use, of 3 | CPU us |
|---|---|---|---|
| thick | 23.3 to 25.1 | 2.8 to 3.0 | 26 to 33 |
| atsfs, six rounds | 18.4 to 21.1 | 1.4 to 1.6 | 14 to 17 |
| atsfs, two rounds | 21.8, 22.9 | 2.1, 2.4 | 21 |
| batches of 1 | 23.4 to 24.4 | 2.6 to 2.9 | 26 to 35 |
| give up the core after each batch and interrupt, seven rounds | 24.0 to 26.9 | 2.5 to 3.0 | 20 to 26 |
| the same, one round | 19.4 | 1.5 | 15 |

This kernel packs a light load onto one core, and atsfs is light enough. With everybody held to one core, atsfs beats thick (15.3
against 11.7 thousand, two rounds). Giving up the core (`X_YI`, `X_YB`) looks like a cure. It was found after the last change to the code, its cost
at 200 us and on a busy host is unknown, and it may work only by being heavy enough to be spread out.
At 200 us all three have a core, and the daemon's is full: 12 to 15 us for each of 63,000 to 84,000 requests a second. The bare LUN makes 75,000 to 82,000.

**Sequential growth measures the simulated array.** Its one thread for the session is 94 to 98% busy under every subject. Six
rounds in turns at 1 ms, in MiB/s:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| the bare LUN | 972 | 748 | 266 | 260 | 259 | 226 |
| thick | 1,013 | 1,144 | 263 | 263 | 269 | 258 |
| atsfs | 944 | 1,115 | 265 | 268 | 254 | 263 |

All three drop fourfold together, probably when the virtual machine begins to touch memory that it has not used before. I had
suspected the second round trip of a write that fills a whole block, but by the stamps no write took that path.

The switches and the stamps are `staying-awake.patch`, against 207c288.
