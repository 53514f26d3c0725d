# Where a failover's time goes, and who feels it

**Result.** Beyond the wait for the dead host, most of a failover goes into judging it and restarting its guests, and little into
fencing and replay. A recoverer reads journals in parts, which cut its own guests' slowest request from up to 101 ms to 19. It
holds, but for the wait, which is [now the grace](two-deadlines.md) if somebody needs the host, and the replay, which
[no longer reads the whole ring](journal-pages.md#numbers).

## The problem

Images must be writable elsewhere within the stale window plus 3 s, and the survivors' p99 must stay
within 1.5 times its calm figure. The worst rounds had 3.35 s and 3.9 times.

## The time after the window

48 hosts with 125 images each, 1 or 8 failing, a window of 5 s and a 200 us array. The simulation is
`atsfs-sim scenario failover_steps`, 18 outages. The real processes are the `failures` scenario through
vhost-user-blk with a clock on each step, 5 outages, before the change below.

| Step | Simulated | Real, 1 host | Real, 8 hosts |
|---|---|---|---|
| Until the last victim is judged stale | 0.05 to 1.06 s | 0.3 to 0.65 s | 0.6 to 1.6 s |
| Fencing it | 1 ms | with the next row | with the next row |
| Replay | 4 to 18 ms; 16 to 27 after the change | 30 to 127 ms | 95 to 364 ms |
| Restarting the guests, four at a time for each victim | 0.12 to 0.18 s | 0.4 to 0.5 s | 1.1 to 1.55 s |
| In all | 0.2 to 1.2 s | 0.95 to 1.23 s | 2.5 and 2.84 s |

**Judging takes 0 to 2 s, and stays.** A victim's last beat is up to 1 s before its failure, an observer
sees that beat up to 1 s later, and then it counts one tick more than the window. That tick is what
lets a host survive a pause just shorter than the window, so removing it would shorten the window.

**A waiting lease costs at most 50 ms**, its longest back-off. It reads the holder's slot itself, and does
not wait for the next refresh of the registry.

**The rest is the restarting.** The old scenario started a victim's 125 guests one after another, on one
host. It now starts four at a time, on all survivors, so its figure fell without atsfs getting faster.

Not built: spreading the hosts' heartbeats over the second. Hosts that mount or stall together beat
together, and spreading them would save half a second on average. But moving a beat either lengthens one
silence or shortens one count, just after a stall, which is where P8 has least to spare.

## The survivors' tail

**The fleet's p99 was the machine's.** We measured calm runs too, with the share of CPU time that the
virtual machine's own host took away.

| Hosts failed | Stolen time | p99, ms |
|---|---|---|
| 0 | 0.2%, 1.0% | 2.8, 3.2 |
| 1 | 0.3%, 1.1% | 2.9, 2.9 |
| 8 | 0.2%, 1.4% | 2.9, 2.8 |
| 0 | 14% | 6.6 |
| 1 | 23% | 10.9 |

In the simulation no survivor's write took longer during a takeover or the sweep than in calm.

**One host's tail was ours**, and the fleet's p99 hid it. With 8 failures the worst host's own p99 was 59
and 275 ms. In a smaller run that host was the recoverer. The first observer to tick takes every victim,
and it read each 8 MiB journal whole, all at once, on the thread and the session that its guests use.
The simulation cannot show this, because moving bytes takes no time there.

Replay now reads 128 KiB at a time. With 11 hosts and 8 victims, three runs each:

| | Whole | In parts |
|---|---|---|
| The recoverer's slowest guest request | 35, 101, 81 ms | **19, 12, 16 ms** |
| The longest takeover | 87 to 126 ms | 108 to 134 ms |

It costs 64 round trips for a full-sized journal. It was not measured again at 48 hosts. The whole ring
is still read, because a sector beyond the first gap is what shows that the gap is damage.

## Is it slower than `baseline`?

The benchmark said so, by up to 0.5 s. **Up to 0.1 s of that is real, and is the replay in parts.** The
rule for judging is the same at both commits, unless the LUN has been reset. What differs is where in the
second the failure falls: a benchmark's rounds have fixed lengths, so they repeat much the same phase of the
heartbeats, and each subject has its own. We killed one of four idle hosts at random moments, 40 times for
each cell. Mean ms, and the range:

| | `baseline` | 207c288 |
|---|---|---|
| Judged, after the window, 200 us | 495 (40 to 848) | 427 (67 to 759) |
| The same, 1 ms | 417 (16 to 1,018) | 463 (68 to 818) |
| Fence and replay, 200 us | 30 (13 to 43) | 45 (33 to 54) |
| The same, 1 ms | 40 (24 to 62) | 115 (92 to 137) |

Then the `failures` scenario itself, with 48 hosts on a quiet machine, three outages for each cell
([failover-steps.patch](patches/failover-steps.patch) adds the clocks to 207c288). In ms:

| | | Judged | Replay | Restarting the guests |
|---|---|---|---|---|
| FUSE, 200 us, 1 host | `baseline` | 154 to 588 | 31 to 39 | 265 to 305 |
| | 207c288 | 95 to 331 | 47 to 48 | 267 to 296 |
| 8 hosts | `baseline` | 489 to 866 | 33 to 48 | 305 to 350 |
| | 207c288 | 272 to 628 | 52 to 177 | 188 to 323 |
| vhost-user-blk, 1 ms, 1 host | `baseline` | 157 to 553 | 23 to 156 | 876 to 966 |
| | 207c288 | 306 to 581 | 107 to 133 | 926 to 954 |
| 8 hosts | `baseline` | 625 to 776 | 50 to 339 | 1,997 to 2,176 |
| | 207c288 | 236 to 622 | 117 to 343 | 2,027 to 2,508 |

This time FUSE was the faster at 207c288, where it had been the slower.

**The target is still missed now and then** in the last setting. These outages took 2.83 to 3.09 s, and
`baseline`'s 2.91 to 3.11. Three quarters of that is starting 1,000 guests on the one machine that also runs
the fleet and the array; 125 guests, with as many in each lane, take under half as long. Whether that step
has become slower, three outages cannot say. We changed nothing: the judging is P8's margin, and the
replay's 75 ms buy the recoverer's guests their tail.

## When a guest's start became dear

With kept exports and the fd proxy, eight failures took 4.8 to 5.9 s on a busy machine, all of the rise through vhost-user-blk.
We timed an export, a connection and a first write, for 60 to 100 images in turn, at 200 us. Medians of each run, on a busy machine:

| For each guest | 6fe1109 | With the fd proxy | After the changes below |
|---|---|---|---|
| Connecting, starting and the first write, ms | 4.1, 4.8 | 38, 45 | **5.9, 6.7** |
| CPU time of the daemon, keeper and fd proxy, ms | 2.7, 2.9 | 15.7, 17.5 | **4.5, 5.6** |
| Wake-ups of the daemon's thread | 19, 21 | 132, 154 | **10, 33** |
| Inspections, of 5 descriptors (under strace) | | 9 | **5** |
| Threads started (under strace) | | 24 | **3** |

The middle column depends on the load: two earlier runs, which also wrote the note of no cache, had 12 ms and 9 to 10 ms of CPU time.

- **Each job of the fd proxy, and nearly each close, started a thread.** A new thread waits its turn for a core, and the guest waited for it.
  The fd proxy now keeps up to four free threads, and always one. A `BackgroundCloser`'s thread stays for 10 ms, and is woken only if things pile up.
- **The daemon looked for the fd proxy's answer every 200 us**, so the slower the fd proxy, the busier the daemon. It now waits on the descriptor.
- **Linux shows a message the descriptors of a later one**, and each such message had them inspected again. A verdict now stands until the
  kernel reports that a read has dropped descriptors.
- **An image's caps were read at the connection and at the claim.** No request comes before the claim, so the first read is gone.

Two suspects were innocent. A stored descriptor costs no round trip, and the keeper takes 0.2 ms of CPU time for a guest. The note of no cache
is written only for an image's first guest, so not in a failover.

On a quiet machine, in turns, the 1,000 images were then writable **2.23 and 2.36 s** after the grace, and with 6fe1109 after 1.85, 1.97 and 2.01 s.
The third round was not run. We did not measure the middle column there, nor an array of 1 ms, which had no margin before.
With a load of over 100 on 32 cores, one round still took 3.9 s.
