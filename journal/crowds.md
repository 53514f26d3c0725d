# Crowds, floods and the price of sharing a session

**Result.** One deep guest no longer passes for a crowd. The simulated array caps sixteen guests' reads near 1.15 of thick, so 1.5 stays missed.
Four workers carried as much as eight for two thirds of the CPU time, but the rule that would use that was not timed, and is only a patch.

**The problem.** Sixteen guests read at 0.90 of thick on sockets, and [three regressions](speed-with-defaults.md) had no known cause.

## The roofline

On 32 cores of an AMD EPYC, with the array at 200 us and 16 guests at depth 32. The simulated array was not changed.

| Limit | Measured | Reads a second |
|---|---|---|
| The array's four threads | 71 to 77% busy at 371,000 to 446,000: 6.7 to 7.6 us for each | **530,000 to 600,000** |
| Eight workers | 60% busy at 406,000 | 680,000 |
| Four workers | 81% busy at 408,000 | 500,000, and more as their batches grow |
| The array's threads, for 1 MiB | 93 to 96% busy | 4,500 to 4,800 |

So the cap is real: 1.5 times thick would be some 780,000. **We hoped that fewer, larger sends would lift it, and they cannot.**
Receiving is 3% of the array's time, and polling 9%. Half is copying and sending the data, and the rest is work for each command.
On an overloaded machine, where it served some 30 commands each time that it got a core, a read still cost it 6.7 us. The four sessions were already even to within 3 points.
Eight sessions made 503,000 and 538,000, so the rest of the gap is [convoys](convoys.md), in which no stage is saturated.

## The three regressions

| Regression | Cause | Now |
|---|---|---|
| One flood at depth 128 | A thread with over 40 requests counted as crowded, even if they were all one guest's. They then went in lumps of 32, with nobody to fill the gaps. | A crowd needs another busy guest. |
| CPU time for an overwrite | Two workers on a session. One copies the other's replies and wakes it, and each has half as much to batch. | Not cured: see "Packing". |
| One writer on the mount | **None found.** That thread is busy 40% of the time, and 3b9bbe59 makes the same 1.07 reads and 0.1 sleeps for each write. | Unchanged. |

In turns on a loaded machine, that writer's medians were 43,400 before and 39,200 after in one run of twelve rounds, and 34,500 and 39,000 in another of eight. So it may be noise.

**The flood's cure was not timed on a quiet machine.** On a loaded one it made 183,000 and 125,000 a second, against 79,000 and 83,000, and the guest was woken about five times as often.
Five later rounds there, in turns, showed nothing: 55,000 to 83,000 with it, 62,000 to 85,000 without, and 50,000 to 106,000 for 3b9bbe59. It does give a lone flood that build's pacing again.

## Packing

[The patch](patches/crowds-packing.patch) keeps sixteen or more busy rings on one worker for each session, until those are 92% busy. Quiet rings then go to the idle workers.
It also reads a file export in batches of 32 beside busy neighbours. Such batches took 18.7 and 20.7 us for a read, against 22.2 and 19.2, which decides nothing.
It passed its unit tests under ThreadSanitizer, and the tests of workers and of exports' restarts.

Two things are missing. A packed worker needs at least 128 commands in flight, as it had in the sweep, and the patch leaves it 64. And first writes cost more CPU time, so packing may slow them.

## The sweep

Each setting had a new daemon and one second, in two passes. **The machine drifted by 15% within a pass,** so only the CPU time of four workers stands clear of the noise. Subjects should have started once and taken short turns.
Thick did not start there, for want of a package; on other such machines it read about 520,000 a second, for 20 us each.
Thousands a second, and CPU us for each. Every row from the third has 256 commands for each worker. The switches are in [a patch](patches/crowds-sweep.patch), against 922b193b.
All but the first row have a *trimmed* request, with a lock, two allocations and two clocks less. **That was slower in every pair,** which we cannot explain, so it was left out.

| Sockets | Reads | Overwrites |
|---|---|---|
| d2a14340 | 415, 492; 11.8, 9.9 | 448, 525; 11.8, 10.7 |
| The trimmed request | 371, 440; 12.0, 11.3 | 407, 472; 12.1, 11.5 |
| 256 commands in flight for each worker, not 64 | 406, 436; 11.8, 11.2 | 434, 469; 11.9, 11.4 |
| **Four workers** | 408, 494; 8.0, 6.8 | 451, 542; 7.9, 6.8 |
| Four, and no looking at the ring | 460, 421; 6.7, 7.3 | 496, 452; 6.9, 7.4 |
| Four, batches of 16, an interrupt for 8 answers | 462, 459; 7.7, 7.5 | 488, 509; 7.7, 7.4 |
| Four, and Reno in place of that kernel's BBR | 446, 545; 7.4, 6.2 | 506, 594; 7.2, 6.2 |
| Eight, and Reno | 420, 500; 11.3, 10.3 | 413, 568; 11.8, 10.0 |
| An interrupt for 8 answers | 552, 525; 9.2, 9.5 | 592, 557; 9.9, 10.2 |
| That, and batches of 8 | 543, 454; 10.3, 11.7 | 596, 537; 10.6, 11.6 |
| No kick while 8 requests are running | 469, 438; 9.8, 10.3 | 541, 457; 9.8, 11.0 |
| No looking at the ring | 446, 415; 10.2, 10.7 | 518, 432; 10.1, 11.4 |
| Rings move for half the margin | 478, 452; 10.3, 10.8 | 530, 502; 10.3, 11.0 |

[An earlier trial](busy-host.md) had four workers a quarter slower than eight. They then had 64 commands each, for 128 requests.
We leave the congestion control alone: it is the operator's choice, and thick would not get the same.

## Large requests keep their copy

Without it, which is unsafe, 1 MiB reads made 5,120 a second for 431 us each, against 4,230 to 4,750 for 594 to 659 (one round each). The array's threads were saturated either way.
A receive into a guest's page that is swapped out or being punched would hold the session, and with it the heartbeat's replies. Pinning does not help, since the kernel's copy goes through the page tables.
Splicing a write from pinned pages would let a guest change bytes that a digest or a second copy must match. Neither was built.
