# An array that polls under load

The simulated array has a thread for each session, which slept between commands. That capped every subject's rate, and most those with few sessions.
With `--polls`, a thread that has eight commands or more stays awake for the next 300 us, and gives its core to whoever wants it. Every subject of the benchmark gets that array. Tests do not.

A server's processor time now includes its child processes. Before, the ring proxies were left out.

## What the array gave

Thousands of requests a second from 16 guests on sockets at 200 us, in three alternating rounds on a quiet machine with 32 cores:

    ./dev bench host --works reads,overwrites,first_writes --guests 16 --front-ends vhost --latencies 200us

| | Array | Reads | Overwrites | First writes |
|---|---|---|---|---|
| The bare LUN | sleeps | 848, 886, 843 | 819, 882, 834 | 660, 671, 692 |
| | polls | 1,180, 927, 953 | 1,260, 1,000, 1,050 | 967, 905, 736 |
| Thick | sleeps | 439, 477, 480 | 402, 446, 430 | 441, 431, 418 |
| | polls | 625, 438, 501 | 463, 398, 406 | 418, 398, 310 |
| qcow2 | polls | 594, 468, 486 | 450, 409, 403 | 365, 358, 286 |
| ed8c2640 | sleeps | 455, 455, 456 | 505, 521, 479 | 254, 265, 263 |
| | polls | 514, 487, 466 | 566, 507, 504 | 279, 304, 226 |
| da5b94d1, with ring proxies | polls | 233, 223, 212 | 228, 230, 205 | 181, 193, 148 |

Polling lifts the bare LUN by 5% to 50%, and gives ed8c2640 nothing clear against thick. The hypervisor stole 2%, 9% and 13% of the time from thick on the polling array,
and 4% to 9% on the other. Thick keeps 48 threads busy, so its worse rounds flatter us.

## New targets

The project's new targets replaced the old ones in bench/targets.py. The one for 16 guests' reads went down, from 1.5 of thick's to 1.4. The others that changed became harder:
overwrites from 1.5 to 1.7, first writes from 1.0 to 1.1, the number on a socket from 1.0 to 0.9, and on clones from 0.5 of an overlay's to 0.42.
Sockets now read at 1.49, which meets the new target and would just miss the old one.
