# One scheduler for the array

## The problem

Nothing controlled I/O between hosts. We measured 12 hosts on a tenth of the target's array: 10,000 commands and 300 MiB a second, at 1 ms.
While 16 disks on two hosts wrote 1 MiB at a time, quiet guests on the other ten had a p99 of 116 ms, or 46 times their calm. A night of backups, deletions, flattening and trims gave 42 times.
`FairShare` divides only one host's queue, and `WindowRule` aims at a queue of 333 ms, which protects only heartbeats. Freeing had seven steps for all hosts, whatever a step moved, and `send` had no pace.

The delay is what is in flight, divided by the array's rate. So the limit is a queue of about one command, and the cure is to keep less in flight.

## The options

| Option | Verdict |
|---|---|
| Each host finds a level of its own, from its own delays | Tried before this work. It cut the p99 beside large writes to 18 ms, but beside small reads it throttled the quiet guests to a median of 1 to 3 s. A quiet guest under a long queue has as much in flight as a flood, so it must be told apart by its rate, and against other hosts' images. |
| The hosts agree on a **rate** | Not built. The delay is nil up to the array's capacity, and then grows without bound. The slots are up to two seconds old, so an excess of 2% would be a queue of 40 ms. |
| The hosts agree on a **window** | Chosen. At a full array the delay is proportional to the window. So `window * target / delay` is right however late it is read, and an excess of 2% costs 2% of the delay. |
| A class on every command, and one queue in the device | Not built. A chore that waits between two of its commands keeps a guest's pages locked, and a checkpoint must never wait. Guests wait before their requests begin, and chores between their steps, so the data path carries nothing new. |
| Take the delay from guests' own requests | Not built. Holes, first writes and a flood's own queue on its host all change it. |
| Take it from small reads of one sector | Chosen. Only a host that may be flooding sends them. **An array that answers them from its cache hides a queue at its disks,** and then nobody is held. Only real arrays can show how much that matters. |
| A second sector for each slot | Not needed. The list of wanted regions is a hint, and now takes what the advice leaves. Advice is a counted string whose later fields old readers ignore, so those need no feature bit. |

## The rule

A request costs 1, and 1 more for each 32 KiB. Five times a second each host looks at its images, and 25 times at their sum.

1. The target for guests is 1.3 times the usual delay, and 0.8 ms more. For chores it is 1.25 times, and 0.4 ms. No holding begins below 1.5 times and 2 ms, which was the first target.
2. A host suspects a flood if it uses over 500 a second, another host has guests, and one of its images is slow and near the busiest of the fleet. It beats early, and begins to probe.
3. After three slow probes, or one that is far overdue, it holds those images to what they would have in flight at the target.
4. From then on it proposes the level times the target over the delay. Each host takes the mean of the proposals, by weight, and holds any slow image that uses more.
5. If the window has been halved and the delay has not fallen by a fifth, cuts stop. After 1.5 s the window is restored, and that delay counts as usual. It fades by 2% a second.
6. Chores do the same with a window for each host. Together they always have 7, which for freeing is the old pace.

A held image's large requests go as one smaller command after another. A window can be far smaller than a request, so it is kept by spacing the requests: see `share/brake.h`.

## In the model

`share/test_fleet.h` runs the real scheduler in virtual time, on an array of three queues, with 12 and with 120 hosts. Its calm has no noise: 1.4 ms at 12 hosts, and 1.1 at 120.
These are quiet guests' p99 in ms, and the array's use, at 1 ms. Each row adds one change to the row above.

| | 4 KiB floods, 12 hosts | 1 MiB, 12 hosts | 1 MiB, 120 hosts |
|---|---|---|---|
| Each request is priced when it starts, by its image's latest latency | 6.8 to 7.7; 100% | 12; 60% | 24; 80% |
| One line for the host, which moves at the latest latency | 5.2; 100% | 11 to 20; 50 to 76% | 11; 94% |
| Each image has a turn to spare | 5.2; 100% | 6.0 to 6.7; 78 to 82% | 4.0; 100% |

- A price that is fixed at the start acts eight requests later, or 50 ms, on a queue that moves in 4 ms. It swung. A place in a line is a debt in cost, and not in time, so news of a slow answer acts at once.
- Images that were held at one moment each waited out their own share, and so started together ever after. The host's line never got to space them.
- Weights of 1 and 3 gave 4.07 at 120 hosts and 5 ms. Once most floods were held, the rest saw a delay just under the target, and never were. Now any slow image above a known level is held, which gives 2.99 to 3.02.
- After an array had been slow for a minute, the p99 stayed at 12 ms. The usual delay had crept up to a flood's own queue. It no longer rises while an excess is being accepted.
- A flooding host that had been paused let its images go, and its peers took the new flood for another LUN's. The p99 was 23 ms for half a minute. A look that is late now measures nothing.
- The least of single probes was too low a usual delay where latencies vary, so chores grew slowly. It is now the least of their averages, and chores grow by up to 2.5 times while they see no queue. At 120 hosts and 5 ms they still need over ten seconds.
- On an array that slows to 40 ms by itself, a flood keeps 94% of its rate. **Beside another LUN's flood it keeps only about 60%** of what it would get with no scheduler, since part of that queue is its own. Earlier versions kept 40%, and the test asks for a third.
- In a few runs of a hundred a quiet image was held, as the first queue drained in a burst and took its host over 500 a second. That now needs a slower average too, and none is held in 150 runs.

## On real processes

`./dev bench floods,all-chores,weights,lone-guest,mount-storm` ran three times on a machine of 32 cores, against the same tree without the scheduler, and with nothing zeroed ahead.
To save time four fleets ran at once, on eight cores each. **That disturbed many calms,** which were 1.9 to 13 ms at 1 ms, so the ratios below are to the undisturbed calm: 2.0 ms, and 6.1 at 5 ms.
These are quiet guests' p99 in ms from the third second, in each of the runs.

| | Before | With the scheduler | To calm | The array's use |
|---|---|---|---|---|
| Floods of 4 KiB, sockets, 1 ms. Thick has 170 | 46, 46, 46 | 9.3, 8.1, 8.7 | **4.3** | 99% |
| Files, 1 ms | 35, 56, 45 | 8.3, 9.5, 11.8 | **4.8** | 97% |
| Sockets, 5 ms | 46, 47, 46 | 14.4, 13.0, 13.8 | 2.3 | 100% |
| Files, 5 ms | 46, 35, 25 | 14.1, 13.4, 13.5 | 2.2 | 99% |
| All chores, sockets, 1 ms | 2,248, 2,265, 2,366 | 6.5, 6.3, 6.2 | 3.1 | 70% |
| Files, 1 ms | 123, 111, 134 | 6.9, 6.7, 6.7 | 3.3 | 70% |

- **At 1 ms the floods miss the target of 4.** The array is 99% used where 70% would do, so a lower target delay has room. But floods of 1 MiB need the present one to reach 70%.
- **The runs were cut off before the floods of 1 MiB, and before the chores at 5 ms.** One run on an overloaded machine had 9.0 ms beside 1 MiB on sockets, with the array only 62% used.
- With the first two seconds, the floods' p99 on sockets was 44 ms, as before. On files it was 61 to 283 ms, which is worse than before. The quiet guests had just read everything back, and may have been held for that. The scenario now waits first.
- **The onset is too slow.** In later single runs on an overloaded machine, with that wait, a flood took about two seconds to be held, where the model needs one. On files it reached into the third, and the p99 from then on was 17 to 77 ms.
  Each later second had 6.2 to 8.4 ms. We did not trace it. [Earlier and fewer probes](patches/scheduler-earlier-probes.patch) did not cure it, and were left out. With them, floods of 1 MiB on sockets gave 9.8 ms at 75%.
- Weights of 1 and 3 gave 3.30, 3.24 and 3.22 on sockets.
- One busy guest made 9,986 requests a second, against 9,932 to 9,985. A quiet host sent 1.011 commands for each request, against 1.14.
- 240 hosts with `--wait-for-lun` were all up in 11 s, and none was fenced, in one run. Before, the daemon gave up at its first unanswered login, and that option covered only the look at the LUN before it.

## The second round

The floods missed their target at 1 ms, and took two seconds to be held. Each change was tried in the model first, with 12 hosts at 1 ms, whose calm is 1.4 ms.

| Change | What it gains |
|---|---|
| A lower target | Beside floods of 4 KiB the p99 falls from 5.2 to 3.5 ms, and the array stays full. |
| Pieces | A MiB takes 3.3 ms of this link, and two hosts' can meet, so no spacing could do better than about 7 ms. A command is now at most a quarter of the fleet's window, and at least 128 KiB. With the lower target, 6.0 to 6.7 ms at 80% becomes 2.9 ms at 96% or more. The two were not measured apart. An array ten times as fast gets whole MiBs. |
| A glance every 40 ms; a bucket in place of two averages; an overdue probe counts; no wait for the slots if an image has over 100 a second | Together, a flood is held after 0.3 s, and one of 1 MiB after 0.4, where it took a second. |
| A host beats early when its guests begin, and a flooding host reads the slots often for a second | A flood that starts with its victims is held after 0.4 s. Before, the victims were heard of only after up to two heartbeats. That would explain the two seconds on real processes, but we did not trace the old ones. |
| A level rises faster while there is no queue at all | At 120 hosts and 5 ms, two tenants had 62 to 85% of the array after six seconds in three seeds of four. Now all have over 90%. |

- **Looking sooner first made things worse.** A look of 40 ms sees only some of a flood's images. Those were held, and the rest took their place. None of them then reached the level's rate, since the queue was still long, so the p99 stayed at 60 ms until the vain cut was undone. While the queue is long, the busiest are now held whatever the level.
- Tenants that were held before their other hosts had been heard of lost nine tenths of their weight a moment later, and the array fell to 27%. In its first seconds a host now keeps its window when its weights change.
- Pieces go through the core, so that the flat path has only one more comparison. An array that is slow enough to need them cannot keep a core busy.
- Slow start, which would bound a flood from its first request, was not built. It would delay every burst on an array that has room.

These are of real processes at 1447be47, on a quiet machine of 32 cores, with three fleets at once on cores of their own and nothing zeroed ahead.
They are quiet guests' p99 in ms from the third second, in each round. The old code was not run beside them: its figures are those above.

| | Calm | Beside it | To calm | The array's use |
|---|---|---|---|---|
| Floods of 4 KiB, sockets, 1 ms | 1.84, 1.88, 1.82 | 4.3, 3.9, 4.1 | 2.3 | 100% |
| Floods of 1 MiB | 1.88, 1.93, 1.93 | 3.8, 3.7, 3.9 | 2.0 | 99% |
| Floods of 4 KiB, files | 1.98, 1.97, 1.92 | 4.8, 4.4, 4.8 | 2.4 | 100% |
| Floods of 1 MiB | 1.99, 2.07, 2.07 | 3.7, 3.5, 3.8 | 1.8 | 98% or more |
| A thick LUN, 4 KiB; 1 MiB | 1.72; 1.75 | 170; 464 | 99; 264 | 100% |
| Floods of 4 KiB, sockets, 5 ms | 5.8 | 14.1 | 2.4 | 100% |
| All chores, sockets, 1 ms | 1.84, 2.03 | 6.4, 5.8 | 3.2 | 70% |

- At 1 ms the p99 from the second second on is at most 0.5 ms higher. With the first second it is 36 to 66 ms. At 5 ms the onset reached into the second second, and the p99 from then on was 24 ms.
- One busy guest made 9,972 to 9,986 requests a second of the array's 10,000, and a quiet host sent 1.011 commands for each request.
- The runs were cut off before the weights, floods of 1 MiB at 5 ms, and a third round of chores. The bad days were not run again.

## On separate machines

On one machine all hosts have the same delay to the array, and lose no packet. So one question needs more machines:
**do the shares stay stable when hosts have links of their own, with unequal delay and with loss, and when a flooding host dies?**

Twelve virtual machines of two cores were the hosts, and one of eight was an array of 5,000 commands a second. Ten hosts sent 187 requests a second each, through the mount, and two flooded with small reads.
Half were *far*. The links were tunnels with a round trip of 3 ms or more, and noisy: the calm p99 was 9 to 50 ms, so these are medians. Each row is one run of 24 or 30 s.

| The far links | Quiet guests' median in ms, near; far | In the flood's first second | Later | The floods' rates, near; far |
|---|---|---|---|---|
| As the near ones | 3.4; 3.2 | 31; 30 | 6.3; 6.0, and 13 in one second | 1,450; 1,260 |
| 10 ms | 4.7; 10.7 | 19; 23 | 3.8 to 9.3; 11 to 17 | 590 to 1,460; 440 to 930 |
| 10 ms, and 0.3% lost each way | 7.8; 15.5 | 25; 32 | 8.6 to 11.6; 16 to 19 | 1,500 to 2,060; 830 to 1,320 |

- **The shares were stable.** In every run the queue was gone from the second second, and did not come back. No guest read a wrong byte.
- When one flooding host was cut off and lost its power, the other's rate went from 1,360 to 2,850 within four seconds. The quiet guests' median stayed under 7 ms.
- **Equal windows are not equal rates.** The far flood got about 0.6 of the near one's.
- **Noise passes for a queue.** In the second row the links' delay wandered by milliseconds, and the array was only about two thirds used.

## Limits and their changes

Every active image was read each two seconds, for a new limit. A host now counts its changes of limits, quotas, weights and directories in its slot. Peers read again when any count or incarnation moves, which covers a host that died before it could tell. They also read every two minutes.
At first that was all, and a change whose host was killed before its next heartbeat took 115 s to be felt, since nobody needed that host taken over. So hosts poll again while any peer is silent.

A directory's total limit has one bucket on each host. Each host tells what part it uses, or that it wants more, and all divide it alike. Hosts that begin together each take all of it until they have heard.

Beside a tenant of weight 1,000 on its own host, an image fell to one request a second, and a flush behind 24 reads took 26 s. Its weight now never makes it wait over 50 ms for a turn.

## Backups' buffers

A read of a snapshot takes its buffer before it waits for a step, or steps would be held while waiting for memory. With a share of the pool for each descriptor, 64 readers took a quiet guest's median on their host to 2.1 s. All of one user's now have one share.

## Which requests are chores

Reads of snapshots, freeing, flattening and the daemon's part of `receive` take their steps themselves. `cp` and `receive` also work through ordinary descriptors.

| How the daemon could tell | Verdict |
|---|---|
| An ioctl on the descriptor | Not built. A restarted daemon would have to remember it. |
| The process's I/O class | Not built. It costs a system call for each open, and also slows the other end of the copy. |
| **`O_NOATIME` with `O_NONBLOCK`** | Chosen. The kernel sends a descriptor's flags with every request. Only the file's owner and root can set them. |

A write has come with its data, so it never waits for a step. If there is none, it is made at once, and its answer waits.

## Zeroing

Zeroing ahead is now a chore. Its rule for slow heartbeats, with a usual latency of its own, and its fixed rests are gone. That rule would never have fired beside a held flood.
Two things stay, because they concern the array's zeroing, where a read sees no queue. The filler rests as long as a batch took, and waits out a burst, so that the pools come first.
And the pools' own throttle stays: writes wait for those blocks, so they are no chore. So does the slow pace at which a new journal is filled.

## What is left

- **An array that answers the probe from its cache** hides a queue at its disks, and then nobody is held. We found no safe cure, and tried none.
  A probe of a guest's data would miss the cache, but its time without a queue then varies a hundredfold, and a quiet host would have to probe to learn it. Guests' own times depend on their hits too.
- A flood's first 0.3 s are bounded only by `FairShare`.
- Reads of a snapshot by a guest are neither counted nor held.
