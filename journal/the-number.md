# Where the number goes

**Result.** The storm's slow rounds were the simulated array's and the hypervisor's, and each round now says so. What is ours is cold code, about
0.09 ms of a write, which is not cured, and on a busy host a session that the core shared with a worker. By default the core now keeps one to itself. This holds. The figures are in
[the older figures](older-figures.md#the-number-under-every-condition).

## Whose round it was

Each round records `stolen_percent`, and `array_late_percent`: the commands with which the array was itself over 0.5 ms late. No round is dropped.
The first use caught our own mistake. We gave the array 2 GiB for the aged volume, which takes 3.4, and two rounds of three had a p99 of 7.5 ms with 0.9% late.
With enough ready memory, five rounds had 1.09 to 1.43 ms and at most 0.09% late.

## Cold code

Between its system calls the daemon spent 200 us on a write, and QEMU 110 (medians of a trace, on an overloaded machine). No function stands out. At 250 writes
a second, each probably finds the processor's caches cold: the 442 functions in use lie on 261 pages.

We had the linker put those side by side (`-ffunction-sections`, and `--symbol-ordering-file` from `perf script`). In four rounds on that machine the CPU time was
145 to 191 us against 160 to 203, and the median latency 0.63 to 0.75 ms against 0.65 to 0.78. That is within the noise, and not worth a list of names that goes stale.

## A busy host

With four sessions and four busy workers the core has no session to itself. A quiet guest's reply then reaches it through a worker, and the array's thread for
that session is busy. Thick has a session for each guest.

| Three rounds | p99, ms | The other guests, thousands a second |
|---|---|---|
| Thick | 1.38, 1.74, 1.60 | 149 to 155 |
| The default | 2.34, 2.59, 2.24 | 130 to 196 |
| `--sessions 5 --workers 4` | 1.38, 1.74, 1.45 | 183 to 199 |

So the cure is a session that no worker takes. That costs either a fifth key for each host, or one worker in four. Keys are what arrays are short of, so we
ran four sessions with four workers and with three, alternately, on 6fdb650 at 200 us. Up to 15% of the time was stolen in these storms, so trust the p50.

| Three rounds | Four workers | **Three** | Thick, all six rounds |
|---|---|---|---|
| vhost-user-blk: p50, ms | 1.02, 1.29, 1.12 | 0.75, 0.89, 0.87 | 0.80 to 0.90 |
| p99 | 2.88, 4.19, 3.05 | 1.32, 1.99, 3.54 | 1.56 to 4.39 |
| File exports: p50 | 1.40, 1.48, 1.59 | 1.20, 1.30, 1.29 | 1.23 to 1.85 |
| p99 | 3.10, 4.55, 4.82 | 2.65, 4.29, 3.83 | 2.57 to 7.18 |
| 16 guests' reads, thousands a second: vhost-user-blk | 330, 317, 317 | 231, 127, 253 | 219 to 550 |
| File exports | 249, 218, 266 | 192, 163, 189 | 277 to 341 |

Three it is. A quiet guest is the common one, and the ceiling that we give up, about a quarter, is still several times the load of a whole fleet. `--workers 4` is
the loser. Where only half of the ports are optimised, workers can still take all of the best sessions.

## Eight failures

A silent host is taken over only when somebody needs it. The benchmark restarted the guests host by host, so the eight takeovers ran one after another. It now
restarts all hosts' guests side by side, which **makes the figure smaller without atsfs getting faster**: 2.06 and 2.74 s, where one round with 16% stolen had 3.05.
A guest's start is 19 commands in series, and reads the image's root page five times.
