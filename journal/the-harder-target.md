# The harder target, all together

Each part of the target had been measured alone, most at a tenth of the size. `./dev bench harder-target` runs them on one fleet, with default settings.

## The scenario

120 hosts mount an aged 256 TiB that is 80% full. The array has 256 keys, 100,000 commands and 3 GiB a second. Guests use the mount.
They hold 15,000 clones, of which 100 have 4 TiB, and each disk lives through seven days with a snapshot after each. Then, under 45,000 requests a second:

| Phase | Seconds | What is added |
|---|---:|---|
| Calm | 10 | |
| Floods | 10 | 20 hosts flood with eight disks each: half with 4 KiB reads, half with 1 MiB writes |
| Night | 30 | All hosts share a round of `atsfs backup`, delete each disk's oldest snapshot, and send the large disks' last day |
| Deaths | 31 | 32 hosts are killed, and their 4,000 disks are started on the others |

Quiet guests are those of the hosts that do not flood. Their latencies count from a phase's third second, as in `floods`.

The guests check every read, and read back what they wrote. Afterwards we read every page of every disk's week, two days' pages in one of its snapshots, and what each dead host had synced in a ledger.
Twenty backups are verified, one is restored and compared, and the volume is checked. What the dead hosts' guests wrote under the load is not read back.

### What is scaled

| | The target | Here | Why |
|---|---|---|---|
| MiB that a disk touches a day | 1,000 | 8, or 64 of 4 TiB | Time first: this week already takes 18 million commands, or three minutes of the array. Then memory: the run peaks at 67 GiB, and 1,000 would need 400 GiB for the pages alone. |
| The template | | 400 MiB of data in 40 GiB | Each verification reads it. |
| The large disks' backups | in the job | `send -i` only | Their first backup would read 4 TiB. |
| The round of backups | a later one, to its end | the first, cut off after two minutes | A round needs over ten million commands. |
| Hosts and the array | a machine each | 32 cores for all | They are 60% to 90% busy, so the latencies include waits for a core. The array does not poll. |

So the collector and the packer have a 125th of a real night's work. `deletion` measures those by themselves.

## The first run

It was at 1 ms, before the change below, with a template of 1,000 MiB. No answer was wrong, no survivor was fenced, and no backup failed.

| | Median, ms | p99, ms | The array's use |
|---|---:|---:|---:|
| Calm | 18 | 63 | 96% |
| Floods | 4.8 | 46 | 96% |
| Night | 55 | 188 | 99% |
| Deaths | 3.7 | 78 | 95% |

Every disk was writable in 28.8 s. After four minutes 49% of the disks had a backup. `check` took 60 s. `ls -l` of the 14,900 had not ended after 135 s.

**That calm was our mistake, and would have passed the target.** It began just after the seventh snapshot, so a third of the writes were the first to their page since then.
On four hosts a request cost 2.5 commands in the first eight seconds, and 1.6 in the fourth eight. The guests now write all their pages once before the calm.
The mistake shows something true: **a snapshot of every disk at once saturates this array** for some seconds.

## The runs of 8b4356e5

There was time for one round at each latency. **The target is missed at both.** Brackets have the ratio to calm, whose target is 4.

| | At 1 ms | At 5 ms |
|---|---|---|
| Calm: median and p99, ms | 3.4, 14.8 | 5.9, 7.6 |
| Floods | 7.2, 63 (**4.3**) | 9.3, 24.6 (3.2) |
| Night | 35, 210 (**14**) | 36, 121 (**16**) |
| Deaths | 4.9, 63 (**4.2**) | 7.8, 80 (**10**) |
| Until every disk is writable, s; the target is 30 | **30.1** | **35.7** |
| The array's use in the four phases, % | 67, 86, 97, 84 | 65, 99, 98, 92 |
| p99 of the other guests of flooding hosts, in the last three, s | 3.6, 17, 7.4 | 0.04, 9.0, 1.4 |
| Resets; survivors fenced | 1; 0 | 1; 0 |

At 1 ms the hypervisor stole up to 43% of the time, and 19% in a sample near the calm. That inflates the calm, and so flatters its ratios. At 5 ms it stole 1% at most.

No answer was wrong, but a time limit ended both runs early. At 1 ms, 1,082,000 pages were read back and the backups verified, and only `check` was cut off.
At 5 ms only the guests' own checks had run. At 1 ms `ls -l` took 9.3 ms for each disk.

Three things were not traced:

- The guests that share a host with a flood wait for seconds in the night. They also share the load's one thread with it, so the fault may be the benchmark's (D792).
- The takeover took 20 s in `bad-week`, and 29 to 36 s here. We did not divide that between the takeover and the starts, which are 45 in a row on each host beside the floods (D793).
- Only 9.5% of the disks had a backup after two minutes, nearly all of which had floods. The first run had 49% after four. So these runs do not show whether the change below gains on 120 hosts.

## Where the commands go

These were counted on four hosts with 125 disks each.

**A calm request costs 1.6 commands, and not 1.05.** `lone-guest` has that figure because its guests only read.
A disk that is being written costs a read and a compare-and-write each second, for [its time of modification](bugs/overwrites-do-not-move-times.md).
At three requests a second for each disk, that is 0.4 commands a request, or a fifth of the array. A longer period would break the promise that `stat` lags by 2 s at most.
Keeping the inode from the last second would save the read. It was not built.

**One disk's backup costs over 700 reads, nearly all for names.** The command and its `atsfs send` walk the disk's path some 35 times, and the kernel may cache no step.
The scheduler holds back a chore's data, but never a lookup. So 960 workers fill the array's queue, and the floods' brake cannot empty it.
The cure is to pass descriptors in place of paths, and to charge a chore for its metadata. Neither was built (D790).

**Each host opened every disk,** to find that another had done it. That grows with hosts times disks: 1.8 million looks of about 20 commands.
It also took disks at random, though a snapshot of another host's disk goes through that host's mail.
Now a host begins with the disks that it holds. Once it has met a few that are done, it reads the progress of all the rest at once, sixteen files to a command.

| Four hosts, 496 unchanged disks, 32 workers each | Reads | MiB read | Seconds, on a busy machine |
|---|---:|---:|---:|
| Before | 667,579 | 3,143 | 16.2 |
| After | 359,557 | 960 | 9.7 |

The two changes were not measured apart. With four hosts the order must be most of it, since all the vain looks were only 1,500.
A host still opens, on each pass, the disks of VMs that it leaves to their own hosts. The benchmark has no libvirt, so it does not show that.

**`ls -l` takes about ten round trips for a disk that another host writes,** and about half of that for one of its own.
A size that was synced may be only in the writer's journal, so `stat` reads that host's slot and journal, one file after another.
Reading ahead for the whole listing would answer a later `stat` from memory, which P3 forbids. We left it (D791). `atsfs ls` reads the tables in bulk.

## Measured for the first time

Both are of aea68c48, with `--zero-ahead=0`.

| | Result | Target |
|---|---|---|
| `backup-night` at 1 ms: one host, 6,000 disks, one round | 403 s | 900: met |
| A guest's p99 beside it | 5.4 ms, or 2.2 times calm | 1.5: **missed** |
| `weights` of 1 and 3, on sockets at 1 ms | 3.04, 3.04, 3.02 | within 15%: met |
| The same at 5 ms | 3.13, 3.01, 3.02 | met |

The first night, with 64 workers in place of 8, took 218 s. `weights` ran beside its beginning.
