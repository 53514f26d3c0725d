# What keeping tenants apart costs

This compares f325bdbb with 499b58d8, which has [a process for each socket](tenants-apart.md), and the other fixes between the two.

Each ran three times, in turn, on a quiet machine with 32 cores and default settings:

    ./dev bench host --subjects atsfs --latencies 200us --works reads,overwrites,first_writes --guests 16 --rounds 1

These are thousands of requests a second: the median, with the worst and the best run in brackets.

| | | Before | After | |
|---|---|---|---|---|
| Mount | Reads | 249 (247, 264) | 259 (254, 260) | +4% |
| | Overwrites | 246 (243, 258) | 250 (242, 253) | +2% |
| | First writes | 180 (175, 201) | 188 (184, 190) | +4% |
| File export | Reads | 357 (356, 372) | 351 (343, 374) | -2% |
| | Overwrites | 367 (354, 385) | 360 (331, 379) | -2% |
| | First writes | 228 (223, 240) | 237 (218, 247) | +4% |
| Socket | Reads | 469 (437, 475) | 222 (221, 230) | **-53%** |
| | Overwrites | 499 (491, 517) | 225 (218, 228) | **-55%** |
| | First writes | 273 (266, 288) | 185 (174, 186) | **-32%** |

Only the socket's ranges do not overlap. A request there takes twice the CPU time, and a busy host now gets more from file exports.

The benchmark's guests are root's. So it does not show [the process that answers other users' reads](bugs/stuck-answer.md) on the mount and on file exports.
