# Where the time goes

    ./dev bench time-spent --front-ends vhost --latencies 200us

This is the main job at full size: 48 hosts on an aged 200 TiB that is 90% full, of which 40 grow. All hosts, guests and the simulated array are processes on one quiet virtual machine with 32 EPYC cores.
Each cell is the median of three alternating rounds, with the worst in brackets. The hypervisor stole up to 6.6% of the time.

There are two phases. In the *storm* each host's first writes come at random, 250 a second. In the *job* each of the 40 makes 1,500, one after the other.

**The limit** is one round trip for each write. The array alone takes 200 us, so the job needs 0.30 s. A guest that speaks to the bare LUN itself, with no server between, shows what this machine adds.

## Before the flat path

| | The array alone | Bare LUN | Thick | ed8c2640 | da5b94d1 |
|---|---|---|---|---|---|
| Storm: the typical write, ms | 0.2 | 0.40 (0.41) | 0.62 (0.67) | 0.75 (0.79) | 1.26 (1.28) |
| The slowest 1%, ms | 0.2 | 0.73 (0.74) | 1.11 (1.22) | 1.27 (1.34) | 2.05 (2.11) |
| Job: half of the hosts have ended, s | 0.30 | 0.65 (0.69) | 1.04 (1.07) | 1.16 (1.17) | 1.52 (1.58) |
| 90% have | 0.30 | 0.65 (0.70) | 1.06 (1.08) | 1.18 (1.19) | 1.59 (1.62) |
| The last has | 0.30 | 0.65 (0.70) | 1.07 (1.09) | 1.19 (1.21) | 1.63 (1.65) |
| **For one write of the job's first 90%, us:** | | | | | |
| The guest computes; is in the kernel; waits for a core | | 37; 51; 34 | 23; 33; 59 | 23; 32; 83 | 20; 29; 102 |
| Its server computes | | | 49 | 106 | 145 |
| It sends, receives and wakes others, in the kernel | | | 112 | 95 | 249 |
| It waits for a core | | | 129 | 64 | 246 |
| Its threads are woken, times | | | 2.5 | 2.6 | 9.8 |
| The array's service time, which stands for the disk | 200 | 200 | 200 | 200 | 200 |
| The array's threads run; wait for a core | | 102; 59 | 117; 73 | 126; 237 | 115; 254 |
| The servers of the last 10% wait for a core | | | 144 | 67 | 264 |

The kernel counts all these, in `/proc/PID/stat` and `schedstat`. A server includes its child processes. Some of the parts overlap, so they add up to more than a write's time.

**What it says.** There is no long tail: the last host ends 2% after the 90%, and only because its threads waited 7% longer for a core. No write waited for space.
The time is in the server, which takes 394 us of processor time for a write, against thick's 161, and is woken ten times. Each wake-up costs some 25 us of waiting, and as much in the kernel.
So the cure is less to do: fewer trips between the ring proxy and the worker, and less code on the worker.

## After the flat path

This is 5c9f43a1, with [ring proxies that take requests by themselves](ring-channels.md) and [the flat path](flat-path.md). It ran on another machine of the same kind, and its three rounds shared one volume.
The hypervisor stole up to 4.7% of the time from the bare LUN, 2.9% from thick and 1.2% from us, which flatters us a little. [Every round](rounds-of-the-flat-path.md) is kept.

| | The array alone | Bare LUN | Thick | qcow2 | 5c9f43a1 |
|---|---|---|---|---|---|
| Storm: the typical write, ms | 0.2 | 0.39 (0.40) | 0.62 (0.64) | 0.64 (0.65) | 0.78 (0.78) |
| The slowest 1%, ms | 0.2 | 0.68 (0.69) | 1.16 (1.17) | 1.16 (3.85) | 1.29 (1.34) |
| Job: half of the hosts have ended, s | 0.30 | 0.66 (0.68) | 1.06 (1.07) | 1.12 (1.12) | 1.13 (1.15) |
| 90% have | 0.30 | 0.66 (0.68) | 1.07 (1.08) | 1.12 (1.13) | 1.15 (1.17) |
| The last has | 0.30 | 0.67 (0.69) | 1.07 (1.08) | 1.13 (1.13) | 1.16 (1.18) |
| **For one write of the job's first 90%, us:** | | | | | |
| The guest computes; is in the kernel; waits for a core | | 36; 50; 32 | 22; 32; 64 | 23; 34; 63 | 21; 27; 75 |
| Its server computes | | | 48 | 58 | 92 |
| It sends, receives and wakes others, in the kernel | | | 109 | 110 | 138 |
| It waits for a core | | | 140 | 142 | 101 |
| Its threads are woken, times | | | 2.5 | 2.5 | 4.6 |
| The array's service time, which stands for the disk | 200 | 200 | 200 | 200 | 200 |
| The array's threads run; wait for a core | | 104; 58 | 116; 75 | 122; 78 | 122; 243 |
| The servers of the last 10% wait for a core | | | 146 | 155 | 103 |

**What it says.** The job takes 3.9 times the limit of 0.30 s, and 1.7 times what the bare LUN needs on this machine. There is still no long tail: the last host ends 1% after the 90%.
The server's processor time fell from 394 us to 230, and its wake-ups from 9.8 to 4.6. The number fell from about 1.85 times thick's to 1.10 (1.21).
That wins back what the ring proxies had cost, and no more: ed8c2640 had 1.27 ms, and we have 1.29.

**What stands in the way.**

- **Two more wake-ups than thick,** as a request goes through its proxy and back. In the storm we have 5.0 against 3.0, and 145 us in the kernel against 96. A file export has no such proxy, and its number is 0.96, though against a slower thick, and with quiet files on workers, which a470b641 took back.
- **Our own code.** The server computes for 110 us in the storm, and thick for 54. With the kernel's share that is 105 us more, of the 160 by which our typical write is slower.
- **Three commands for one.** The array's threads wait 243 us for a core for each of our writes, and 75 for thick's. Those waits overlap, and a real array would not share our cores.
- **A busy host's first writes** stop at 341,000 a second, where its overwrites reach 945,000 and the bare LUN's first writes 964,000. Three commands each, and the one baton, are the suspects. This run does not tell them apart.
- **Reads of 1 MiB** take 941 us of processor time against thick's 492, and reach 0.63 of its rate. On a socket the proxy copies the data once more, and only we compute digests. Neither was measured by itself.
- **Fresh clones got worse:** 1.44 of thick's p99, where ca7398d8 had 1.26. Nobody has traced that.

## After the scheduler and the cold wake

This is 46a540c6, with [the scheduler](scheduler.md) and [the changes for a thread that wakes cold](cold-wake.md), again on another machine of the same kind.
The hypervisor stole up to 7.4% of the time from the bare LUN, 7.1% from thick and 2.2% from us. [Every round](rounds-after-the-scheduler.md) is kept.

| | The array alone | Bare LUN | Thick | qcow2 | 46a540c6 |
|---|---|---|---|---|---|
| Storm: the typical write, ms | 0.2 | 0.39 (0.40) | 0.61 (0.63) | 0.62 (0.63) | 0.72 (0.76) |
| The slowest 1%, ms | 0.2 | 0.66 (0.69) | 1.06 (1.10) | 1.10 (3.39) | 1.21 (1.26) |
| Job: half of the hosts have ended, s | 0.30 | 0.64 (0.70) | 1.09 (1.10) | 1.10 (1.10) | 1.14 (1.14) |
| 90% have | 0.30 | 0.65 (0.70) | 1.10 (1.11) | 1.10 (1.11) | 1.15 (1.16) |
| The last has | 0.30 | 0.65 (0.72) | 1.11 (1.12) | 1.11 (1.12) | 1.16 (1.17) |
| **For one write of the job's first 90%, us:** | | | | | |
| The guest computes; is in the kernel; waits for a core | | 37; 51; 32 | 22; 33; 58 | 22; 32; 64 | 21; 27; 72 |
| Its server computes | | | 51 | 53 | 89 |
| It sends, receives and wakes others, in the kernel | | | 111 | 111 | 141 |
| It waits for a core | | | 134 | 146 | 115 |
| Its threads are woken, times | | | 2.5 | 2.6 | 4.9 |
| The array's service time, which stands for the disk | 200 | 200 | 200 | 200 | 200 |
| The array's threads run; wait for a core | | 102; 58 | 118; 75 | 118; 77 | 125; 247 |
| The servers of the last 10% wait for a core | | | 141 | 157 | 118 |

**What it says.** Little has moved. The job still takes 3.9 times the limit, and 1.8 times what the bare LUN needs. The last host ends 1% after the 90%, and no write waited for space.
The storm's typical write is about 100 us behind thick's, where it was 160. **The number did not improve:** it is 1.14 (1.19), where it was 1.10 (1.21). The single round of 0.96 in [the cold wake](cold-wake.md) was not repeated.

- **The server costs what it did:** 230 us of processor time for a write of the job, against thick's 162, and 4.9 wake-ups against 2.5. The hop through the proxy remains.
- **Our rounds grew slower in turn:** a p99 of 1.12, 1.21 and 1.26 ms, and 90, 111 and 111 us of our own code in the storm. Thick's did not. The stolen time rose with them, and they share one volume. This run does not tell those causes apart.
- **Three commands for one:** the array's threads wait 247 us for a core for each of our writes, and 75 for thick's.
- **Reads of 1 MiB** rose from 0.63 of thick's rate to 0.95, with [more sessions](busy-rates.md). They still take twice thick's processor time.
- **Fresh clones** are at 1.41 (1.44), where they were at 1.44 (1.59).

## Release 0.4

This is 8b4356e5, with [the changes for the cold tail](cold-tail.md). 74c6d2d4 is the code just before them, and took turns with it.
The hypervisor stole up to 0.3% of the time from the bare LUN and from thick, 2.8% from 74c6d2d4 and 1.2% from 0.4. [Every round](rounds-of-0.4.md) is kept.

| | The array alone | Bare LUN | Thick | qcow2 | 74c6d2d4 | 0.4 |
|---|---|---|---|---|---|---|
| Storm: the typical write, ms | 0.2 | 0.38 (0.39) | 0.60 (0.61) | 0.62 (0.63) | 0.74 (0.77) | 0.75 (0.75) |
| The slowest 1%, ms | 0.2 | 0.66 (0.68) | 1.07 (1.08) | 1.12 (3.64) | 1.24 (1.29) | 1.29 (1.31) |
| Job: half of the hosts have ended, s | 0.30 | 0.62 (0.62) | 0.99 (1.06) | 1.07 (1.09) | 1.14 (1.18) | 1.14 (1.14) |
| 90% have | 0.30 | 0.62 (0.62) | 1.00 (1.07) | 1.08 (1.10) | 1.16 (1.20) | 1.14 (1.16) |
| The last has | 0.30 | 0.63 (0.63) | 1.01 (1.07) | 1.09 (1.10) | 1.18 (1.21) | 1.16 (1.17) |
| **For one write of the job's first 90%, us:** | | | | | | |
| The guest computes; is in the kernel; waits for a core | | 32; 52; 33 | 22; 31; 60 | 21; 33; 62 | 21; 28; 73 | 20; 30; 72 |
| Its server computes | | | 44 | 58 | 90 | 86 |
| It sends, receives and wakes others, in the kernel | | | 107 | 111 | 141 | 140 |
| It waits for a core | | | 129 | 143 | 118 | 116 |
| Its threads are woken, times | | | 2.6 | 2.5 | 4.9 | 4.7 |
| The array's service time, which stands for the disk | 200 | 200 | 200 | 200 | 200 | 200 |
| The array's threads run; wait for a core | | 97; 58 | 113; 72 | 120; 77 | 125; 243 | 123; 225 |
| The servers of the last 10% wait for a core | | | 142 | 149 | 123 | 119 |

**What it says.** The warm path was not changed, and has not moved. The job takes 3.9 times the limit, and 1.8 times what the bare LUN needs. The last host ends 2% after the 90%.

- **The number is 1.21 (1.25), and 74c6d2d4's is 1.17 (1.19).** 0.4's p99 was higher in each round, by 0.02 to 0.08 ms, though its median is within the other's range. Its job was no slower. Three rounds do not rule out a small loss.
- **Both are worse than the 1.14 above.** That run had a like p99 for thick, but up to 7% of thick's time was stolen, and here almost none. The two ran on different machines, so they show no trend.
- **The server costs what it did:** 226 us of processor time for a write of the job against thick's 151, and 4.7 wake-ups against 2.6.
- [The rounds](rounds-of-0.4.md#each-target-and-what-stops-it) name the limit that stops each missed target.
