# What format 2 and the new checks cost the number

A first write now sends three commands side by side where it sent two, and 8 KiB of journal where it sent one
([journal-pages.md](journal-pages.md)). Every answer is [vouched for](memory-and-takeover.md), and the
[initiator](own-initiator.md) is new. We expected the first to show and the last to hide it.

The storm through vhost-user-blk at 200 us: the p99 of a first write and fsync, in ms. Each cell is a median, with the worst round.

| Machine | Rounds | 83db35a | Now | Now, of thick |
|---|---|---|---|---|
| Quiet, 6e1ef76 | 10 each, in 5 alternating runs | 1.15 (1.33) | 1.17 (1.38) | 0.99 (1.14); it was 0.95 (1.05) |
| The development machine, idle, the same code | 5, in one run | 1.04 (1.89) | 0.92 (1.09) | 0.84 (1.22) |
| One whose cores were being taken by other tenants, cf15dc7 | 5 each, alternating | 1.36 (1.79) | 5.37 (8.91) | 1.45 (4.87) |

On a quiet machine the number has lost some 2%, which is within the spread. The last row is not explained. Its cores waited for
their host for 2 to 40 s in each of the new code's runs, and for up to 16 s in the old code's, and thick reached 10.5 ms there too. It may be
chance, or the new code may suffer more when it is short of CPU. No other row of the benchmark has been measured again.
