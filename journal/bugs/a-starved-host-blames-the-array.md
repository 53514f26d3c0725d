# A starved host blamed the array

**Found by** the test of the guide, on a busy machine. For 400 s `atsfs status` said that the array took 112 to 365 ms for small commands. The array was idle, and the other host saw nothing.

A command is timed when the daemon reads its answer. We logged the core thread's `schedstat` beside each sample of 5 s, on an emulated host with one processor and two VMs:

| Mean of small commands | Time in the run queue | For each time slice |
|---|---|---|
| 10 ms | 1.1 s | 2.5 to 3.2 ms |
| 24 ms | 2.0 s | 7.9 ms |
| 39 and 55 ms, which count as slow | 3.1 and 3.3 s | 14 ms |

## The cure

A host is *starved* in a period if its core waited for a quarter of the time, and for 5 ms a time slice. It then says nothing about the array, which the other hosts still can. `atsfs why` moves that share of the array's part to atsfs, whose advice names the host's processors.
The second condition keeps the warning on a host that is merely busy.

| Not chosen | Why |
|---|---|
| The kernel's timestamps on the socket | They are exact, but cost every command on the data path, and Fibre Channel has none. |
| Judging by the quickest command | An array with a cache and slow disks would pass. |

`SlowCommands` in src/daemon/diagnoser_test.cc has the cases.
