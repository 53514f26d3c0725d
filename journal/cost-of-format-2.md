# What format 2 and the new checks cost the number

**Result.** On a quiet machine format 2 added some 2% to the p99 of a first write and fsync ("the number"), which is within the
spread. With too few cores it added 15% to 110%. This holds for the commits that were measured, which had no
[workers](workers.md).

A first write now sends three commands side by side where it sent two, and 8 KiB of journal where it sent one
([journal-pages.md](journal-pages.md)). Every answer is [vouched for](memory-and-takeover.md), and the
[initiator](own-initiator.md) is new. We expected the first to show and the last to hide it.

The storm through vhost-user-blk at 200 us: the p99 of a first write and fsync, in ms. Each cell is a median, with the worst round.

| Machine | Rounds | 83db35a | Now | Now, of thick |
|---|---|---|---|---|
| Quiet, 6e1ef76 | 10 each, in 5 alternating runs | 1.15 (1.33) | 1.17 (1.38) | 0.99 (1.14); it was 0.95 (1.05) |
| The development machine, idle, the same code | 5, in one run | 1.04 (1.89) | 0.92 (1.09) | 0.84 (1.22) |
| One whose cores were being taken by other tenants, cf15dc7 | 5 each, alternating | 1.36 (1.79) | 5.37 (8.91) | 1.45 (4.87) |

On a quiet machine the number has lost some 2%, which is within the spread. In the last row the cores waited for
their host for 2 to 40 s in each of the new code's runs, and for up to 16 s in the old code's, and thick reached 10.5 ms there too.

So we made a quiet machine short of CPU in two ways, and ran `./dev bench storm --write-cache --previous 83db35a` for three rounds, before the daemon had workers:

| Machine | 83db35a | Now | Thick |
|---|---|---|---|
| 8 cores, by `taskset` | 1.63 (1.79) | 1.88 (2.16) | 1.74 (1.75) |
| 4 cores | 7.0 (8.5) | 14.7 (21.0) | 26.5 (32.5) |
| 32 cores, and 32 busy loops | 4.15 (4.36) | 4.08 (4.18) | 4.18 (4.49) |

When others take the cores, every subject's p99 goes to about 4 ms, whatever the code. That is the likeliest source of the 5.37. But the new code
does suffer more when the storm itself has too few cores: it was slower than the old in all six such rounds. We suppose that the third command and
the longer record cost CPU time, in the array too; no profile was taken.
