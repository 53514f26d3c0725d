# Keeping the benchmark fair

**The problem.** Most targets are ratios to QEMU, so a badly set-up QEMU would meet them for us. The
first fleet figures showed it: thick's p99 was 4 to 10 times ours.

**Tried**, on thick alone, at 200 us, on a quiet machine with 32 cores (4823b5d). The fleet's p99 in ms,
in two rounds:

| Images for each daemon | vhost-user-blk | with an I/O thread | FUSE | with an I/O thread |
|---|---|---|---|---|
| 16 | 16.7, 14.6 | 14.6, 15.9 | 40.4, 42.7 | 85.5, 79.2 |
| 32 | 14.7, 13.8 | 13.0, 11.5 | **27.0, 26.1** | |
| 63 | **8.6, 8.9** | 9.3, 8.7 | | |

For one image at depth 32, an I/O thread took vhost-user-blk from 57,000 to 64,000 reads a second and
from 47,000 to 50,000 first writes, and FUSE from 34,000 down to 27,000 reads. The storm did not change.
The benchmark uses the best of each. Images are dealt to the daemons in turn; at first the 16 busiest
shared one.

**The wrong guess** was that QEMU needs many daemons, since its loop polls every export at each turn.
It needs few: the cost is in waking up, and a busier daemon wakes less often. A second wrong guess was
that the simulated array or the load generator overloads the machine. Each takes about 2.5 cores under
the fleet's load. atsfs takes 3.5, and thick 7, and twice that in the bursts. So neither was changed.

**Other things that measured the tool and not the system:**

- The quiet neighbour shared a thread with its flood. Each guest is now a process.
- The handoffs could outlast their load. Each kind now gets a load of its own, and moves for as long
  as that lasts.
- A failure's p99 was divided by the calm p99 of the same round, which was sometimes disturbed itself.
  It is now divided by the median of all calm rounds.
- A failed host's 125 guests were started one after another, all on one survivor. They now start four at a
  time, on all survivors, as a cluster manager would have it. This makes the figure smaller.
- Flat-out growth on an array that zeroes slowly counted the pool's stock, and read 2 to 4 times too
  high. Only the third second now counts.
- The I/O thread made thick a harder opponent. Growth on one host at 1 ms was 0.98 of thick in a single round
  without it, and is 0.83 with it. The machine changed too, so we do not know how much is which.
- A drain through vhost-user-blk took 2.03 s, one image at a time. The row for four at a time was added
  after we had seen that, so both are reported.
