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
