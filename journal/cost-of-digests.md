# What digests cost

A daemon refuses a target without digests, and the simulated array now allows them. This compares ed8c2640, without digests, against a5e3d6d8, with them and with the other fixes between the two.

Each ran three times, in turn, on a quiet machine with 32 cores and default settings:

    ./dev bench host --subjects atsfs --latencies 200us --works reads,overwrites,first_writes --guests 16 --rounds 1

These are thousands of requests a second: the median, with the worst and the best run in brackets.

| | | Before | After | |
|---|---|---|---|---|
| Mount | Reads | 236 (234, 251) | 237 (231, 243) | 0% |
| | Overwrites | 235 (221, 241) | 230 (227, 230) | -2% |
| | First writes | 178 (166, 179) | 169 (168, 181) | -5% |
| File export | Reads | 353 (350, 364) | 345 (325, 345) | -2% |
| | Overwrites | 366 (347, 376) | 367 (324, 375) | 0% |
| | First writes | 238 (210, 246) | 232 (204, 233) | -3% |
| Socket | Reads | 439 (418, 465) | 423 (413, 446) | -4% |
| | Overwrites | 494 (473, 503) | 476 (469, 521) | -4% |
| | First writes | 262 (240, 288) | 240 (240, 300) | -8% |

The ranges overlap, except for reads on a file export. Large requests, where a checksum weighs most, were not measured.
