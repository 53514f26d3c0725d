# A busy host

**Result.** Workers no longer depend on sessions, so 32 cores have eight on the default four. The target of 1.5 times thick is missed:
the simulated array serves a session on one thread, and four of those cannot reach it.

**The problem.** Sixteen guests read at half of thick's rate. There were three workers, each of which lets 64 commands be in flight.
Each read through FUSE was also handed to a pool of threads.

## The roofline

These are of 32 cores of an AMD EPYC, with the array at 200 us and 16 guests at depth 32 and 4 KiB. Thick and the bare LUN have 16 sessions.

| Limit | Cost of a read | Reads a second |
|---|---|---|
| The bare LUN, which the guests' own work limits | | 801,000 |
| Eight workers | 10.6 us | 755,000 |
| **The array's four threads** | 6.9 us | **580,000**, which is 1.2 of thick |
| Its two threads, with two keys | 5.4 us | 370,000 |
| Its four threads, for 1 MiB | 970 us | 4,100 |

**Our wrong guess** was that a session carries 321,000 a second, as it had on another machine with no latency. Here it carries 145,000 to 185,000.
But eight sessions gain only 4 to 15%, so the array is not the whole gap. No stage is then saturated: each guest's requests travel [in convoy](convoys.md).
Of a worker's time on sockets, 19% is waking and being woken, 19% is the three copies, and no other function has 3%.

## Sharing a session

| Design | Outcome |
|---|---|
| One lock over everything, as it was | An earlier trial found three workers on a session slower than two. |
| A thread for each session | Not built. A quiet guest would pay two more wake-ups. |
| Each command takes the least busy session | Not built. A worker's batch would become four system calls. |
| **A sender for all, one listener, and a brief lock for the protocol** | Chosen. A worker keeps to one session. |

Three things needed care. A reply can come before the sender is back from `sendmsg`, and must not pass for one to a command that was never sent.
The core must not be kept sending for busy workers, so a sender gives up after four rounds. And a listener may be stuck in a guest's page, so the others look each millisecond.

## Answering reads

A worker answers its own reads. If one blocks for 20 to 40 ms, a stand-in runs its loop. A user whose answer has slept goes to the pool for a hundred times as long, up to a minute.
The core keeps the pool, since it must never wait. So do workers on kernel paths, because an io_uring needs the thread that filled it.

## What each change gains

Thousands a second in the median and the worst of three rounds of half a second, and CPU us for each. The switches are in [a patch](patches/busy-host-switches.patch).

| Sockets | Reads | Overwrites | One guest's overwrites |
|---|---|---|---|
| Thick | 485, 481; 21.3 | 480, 476; 25.6 | 47, 44; 20.3 |
| Eight workers on four sessions, rings placed by load | 437, 434; 15.1 | 535, 517; 13.0 | 86, 74; 11.6 |
| With no looking at the ring | 414, 407; 15.1 | | 74, 72; 11.5 |
| With one interrupt for up to 32 answers | 440, 438; 14.7 | | |
| With batches of 32 | 471, 469; 12.1 | | |
| **With those two, and a fifth of the looking** | 467, 462; 10.6 | | |
| With those two, and no looking | 433, 430; 10.6 | 527, 526; 10.0 | 68, 66; 7.0 |
| That, and a look at the socket after each send | 439, 421; 10.7 | | |
| That, with four workers | 329, 322; 9.3 | 393, 386; 8.2 | |
| That, with twelve | 421, 418; 12.3 | | |
| That, on eight sessions | 492, 480; 8.6 | 546, 537; 8.4 | |
| That, on two | 358, 348; 12.1 | | |

Large batches cost a lone guest a fifth of its rate. So the bold row is used only on a worker that has over 40 requests running.
The price: eight guests with a worker each took twice the CPU time that they took on three crowded workers, and on an overloaded machine gained no rate by it.

| File exports | Reads | Overwrites |
|---|---|---|
| Thick | 328, 328; 34.9 | 318, 312; 36.5 |
| Eight workers, and the pool answers | 307, 303; 34.4 | |
| **They answer themselves** | 367, 367; 19.8 | 372, 370; 18.3 |
| Twelve workers | 385, 370; 23.1 | 407, 407; 21.5 |
| Eight sessions | 422, 418; 18.9 | |

Placing rings by load, and no longer copying a write for its digest, were not measured by themselves. Nor have the final rule for crowds,
p99.9, a quiet neighbour or the older version been measured on a quiet machine.

**An idle daemon** has 184 KiB more with eight workers than with three (3,700 against 3,516), and they do not wake. To start them on demand would have the core map a stack while a guest's fault may hold the address space.

## Large requests keep their copy

Eight guests read 4,000 MiB a second, where thick and the bare LUN read 6,000. That is the limit of the array's four threads, so dropping the copy would save only CPU time.
And it would let one guest's stuck page hold a session that the core and other workers use.
