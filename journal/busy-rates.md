# What limits large requests and a busy host's first writes

All figures are from 32 quiet cores, on sockets at 200 us. Each is one round. A thread's share is of one core.

## Requests of 1 MiB

| Eight guests | Reads a second | The array's threads | Growth |
|---|---|---|---|
| Thick | 7,170; 6,410 | 8 at 85 to 90% | 6,980; 5,770 |
| b94ca050 | 4,660; 3,230 | 4 at 90 to 97% | 5,060; 3,910 |
| With data that goes straight to its reader | 4,050; 3,730 | 4 at 95% | 4,840; 3,780 |
| That, on nine sessions | 6,810; 6,200 | 8 at 80 to 90% | 5,490; 4,710 |

I expected the copies to be the limit. **It was the sessions:** a host opened more only when one had 16 commands, and large requests never get there. Now a command counts for one more with each 256 KiB.

With digests, data had passed through a buffer, and was copied out by a loop. Now it is received in place and checked there. That took a read from 910 to 800 us of CPU time.

With default settings, in three later rounds, reads were 0.89, 0.95 and 0.80 of thick's, and growth 0.56, 0.87 and 0.76. **Both miss their 0.95.**

Growth stays behind. Each MiB costs two commands, and 1,400 us of CPU time against thick's 850: the proxy copies it, and only we compute digests.

## First writes

| Sixteen guests, thousands a second | | The core |
|---|---|---|
| Thick | 423; 370 | |
| Workers under load visit the core | 307; 281 | 88% |
| **They do not** | 337; 345 | 89% |
| They visit, with 64 or 4 writes of the journal in flight | 306; 309, and 291; 327 | 92%; 88% |
| They visit, with a pool of 128 GiB | 294; 274 | 92% |
| They visit, and wait for no record, which is unsafe | 387; 340 | 90% |

A write costs 1.04 commands, so **the limit is the core, and not the three commands.** It is so seldom asleep that a visitor mostly waits in vain, and then asks it anyway. So those visits are gone.

Of the core's samples about a third are in waking workers, up to a fifth in searching for the reserve, and most of the rest in the steps. One region in 400 is of the reserve, so each claim decodes some 400.
Each worker was just below the rate at which it polls. So a request that goes to the core now counts threefold towards that.
In three rounds that made 331, 358 and 374 thousand against 313, 356 and 321, for 24.0 us of CPU time against 21.7. That is hardly beyond the noise. Thick made 431, 422 and 441.

**At 0.85 it misses its 1.1.** That needs a second thread that maps blocks, or a core that neither wakes nor searches.

## Few keys

| Thousands a second, two rounds | Reads | Overwrites | First writes | The array's threads, for reads |
|---|---|---|---|---|
| Thick, on 16 sessions | 595; 512 | 481; 427 | 420; 349 | 16 at 70% |
| Five keys | 613; 583 | 660; 615 | 304; 303 | 5 at 96% |
| Two keys | 398; 332 | 424; 403 | 231; 233 | 2 at 100% |

The simulated array has one thread for each session, and that is the limit of the reads and overwrites. Up to 7% of thick's time was stolen.
