# At the limits of the format: 256 hosts, 1 PiB, 32,000 images

**Result.** In the simulation an idle host sends as many commands among 256 hosts as among 4, and only the bytes of the slot table
grow. At 1,000 hosts the format and the array's limit on registrations would break first. It holds, but for the reservation
queries, which are [now rarer](fixed-sessions.md#reading-seldom), and the registrations, which are now one for each session.

**The question.** Hosts coordinate only through the LUN, and each reads every other's slot. What
does that cost each host as hosts are added, and what would break first at 1,000?

**The run.** `atsfs-sim scenario scale_to_256_hosts`: the shipping code on a simulated 1 PiB LUN with
default settings, a volatile cache and about 0.2 ms a command. All hosts mount at once; each creates
125 images in one directory and holds them; they idle for 20 s; each writes and syncs one new block a
second for 20 s; one dies. The calm phase then reads every image, and `check` is clean. Times are
virtual and the array serves any number of commands at once, so the counts mean more than the times.

For each host and each second, when idle:

| Hosts | Images | Compare-and-writes | Reads | KiB read | Reservation queries | All hosts read |
|---|---|---|---|---|---|---|
| 4 | 500 | 1.00 | 1.25 | 12 | 0.31 | 0.05 MiB/s |
| 16 | 2,000 | 1.00 | 1.25 | 18 | 0.27 | 0.3 MiB/s |
| 48 | 6,000 | 1.00 | 1.25 | 33 | 0.26 | 1.6 MiB/s |
| 128 | 16,000 | 1.00 | 1.25 | 71 | 0.25 | 8.9 MiB/s |
| 256 | 32,000 | 1.00 | 1.25 | 130 | 0.25 | 33 MiB/s |

Held images cost nothing. Growing adds the same at every size, for each host and second: 1.05
compare-and-writes, 4 writes (the data, its record, two copies of a page) and 5 flushes, with no
race lost. Where hosts do meet:

| Hosts | All mounted in | Races lost by each mount | Races lost for each create | A death, to recovered |
|---|---|---|---|---|
| 4 | 5 ms | 1.3 | 0.19 | 15.5 s |
| 16 | 9 ms | 2.9 | 0.45 | 15.5 s |
| 48 | 21 ms | 8.8 | 0.72 | 15.5 s |
| 128 | 43 ms | 18 | 0.88 | 15.4 s |
| 256 | 76 ms | 29 | 0.95 | 15.4 s |

Joiners all want the lowest free slot, which keeps the part of the table that must be read short.
A create loses at most about one race, because it tries only once to update its directory's time.

**At 1,000 hosts** (reasoned, not run), in the order in which things would break:

1. The format. A lease has one byte for each of 256 readers, and there are 65,536 files: 125 images
   on each of 1,000 hosts do not fit.
2. The array's limit on registrations. Each path of each host needs one, and arrays allow a few
   hundred to a few thousand. This may well come before 256.
3. The slot table. Commands stay constant, but bytes grow with the square of the hosts: about
   0.5 MiB/s for each host and 500 MiB/s in all, every sector of it checksummed by every host. Having
   each host watch only a few neighbours, with one summary for the bulletins, would remove that.
4. A restart of all hosts on new machines. Each takeover that finds its key gone resets the LUN. At 48
   hosts that already made a storm, until a host's resets were shared ([bugs.md](reviews/bugs.md)).
