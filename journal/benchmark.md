# Keeping the benchmark fair

**Result.** QEMU is measured in the best set-up that we could find for it, which for the fleet is few daemons with many images
each. Several of our first figures measured the tool and not the system, and were corrected. This holds.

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

## Measuring one host

The benchmark never asked what one host can do. `host`, `neighbours`, `footprint` and three more storms do. These are their first
figures (when the daemon had one thread), through vhost-user-blk at 200 us on a quiet machine, from one to three rounds:

| | atsfs | thick | direct |
|---|---|---|---|
| Reads a second, 1, 8 and 16 guests | 94,000, 91,000, 92,000 | 53,000, 318,000, 463,000 | 83,000, 479,000, 806,000 |
| 1 MiB reads and growth, MiB/s | 1,990, 2,820 | 6,740, 5,860 | 7,780, 8,480 |
| The number, ms, with fsyncs crossing only our front end | 1.53 | 1.13 | 0.69 |
| With cold maps | 1.36 | 1.02 | |
| With a volatile cache | 1.94 | 1.81 | 1.06 |
| On a half-busy host | 3.47 | 1.66 | |
| A quiet guest beside hole reads on 8 queues, ms | 10.5 | 1.4 | |
| The same through FUSE, at depth 6,000 | 1,520 | 5.0 | |

- **Flushes.** The guests used to switch the write cache on. They now believe the export, as Linux does. qemu-storage-daemon reports no
  cache unless told otherwise, so on a volatile array its guest switches it on. Ours must report the truth by itself.
- **The skewed mix** is the fleet's, and the nth guest has 1/n of the first one's depth, so that an even split of images is not an even split of work.
- **Only one host of the storm is half-busy.** Forty would need millions of requests a second. Each subject serves half of its own
  ceiling, measured just before, and the p99 is of that host alone.
- **Cold maps.** Another host finds the holes, all over the image, and each round has new images. The hosts then read 32 MiB of maps in a
  round; in the plain storm they read none.
- **Each neighbour meets a new server**, and is the only one running. The deepest read into one shared buffer, so only their status is
  checked, and they exit with their requests in flight. The quiet guest's answers are all checked.
- **Four queues** are compared with the best single queue of `atsfs` and `previous`.

**The array.** Sessions that write to the same 16 MiB queue for one file's lock, and atsfs puts its guests' blocks side by side where thick
does not. So `host` keeps the LUN in the array's memory, for every subject. With 16 sessions on one such stretch that gave 797,000 writes a
second against 570,000, and 9.2 GiB/s of reads against 8.6; with 8 sessions, small requests did not change. On an overloaded machine the files fell to
146,000, which we first took for their true limit. The first version took its memory as it went, and spent 84% of a large write in
page faults; it now has it ready. A LUN in memory was not tried for the other scenarios.

**One change to that array helps only atsfs.** It used to search all of its memory to zero a range that had never been written, and the session
waited meanwhile. Since d0db585 that costs next to nothing. Thick and the bare LUN zero nothing while they are timed, so they gained nothing.
The search was our model's own waste, and a thin array need not do it. But first writes and growth in `host` are therefore
atsfs's best case: a new LUN on an array that zeroes for free. Figures from before that commit cannot be compared with later ones, unless both programs meet the same array.
`slow-zeroing` and `capped-zeroing` show what happens when zeroing has a price.
