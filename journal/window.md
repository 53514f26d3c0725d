# One window for each path

**Result.** A path may have in flight what it had answered in the last third of a second, or twice what a punctual heartbeat
overtook, and less than a full array held. Forty hosts that copy over 100 Mbit/s now delay a heartbeat by 3.9 s, where it was
over 13. This holds.

## The problem

A heartbeat has a lane of its own, but it cannot overtake what is already on the wire. When 40 hosts copied over a shared 1 Gbit/s link,
an outside tester saw heartbeats 12 s late, and at 100 Mbit/s idle hosts were taken over. Each image could have 8 MiB in flight, however slow the link.
The same tester froze one connection while a new one would have worked, and the host waited until it was fenced.

## The window

| Option | Verdict |
|---|---|
| Smaller fixed budgets | 1 MiB is what 100 Mbit/s allows, and would be a host's limit for each round trip on any link. Argued only. |
| Open until a heartbeat lags, then halve | The first lag is known only when the damage is done, and after a stall it would reopen at one step a second. Argued only. |
| What was answered in the last period | Built. At 1 Gbit/s heartbeats took 1.5 s, and at 100 Mbit/s over 5. |
| **The same, with a late answer counting for less** | Chosen: 0.9 s and 3.9 s, with the link 95% full or more. |

By Little's law, if each host keeps one period of its own throughput in flight, the shared queue is one period long. No host needs to know
of another, and each gets its news from every command, not once a second. From idle a path has 32 commands and 512 KiB, and doubles that with each round trip.

**The wrong guess** was that a count of answers measures a host's share. Its commands leave together, so they come back together, and for
that moment it seems to have the whole link. Weighing each answer by its own delay cures that.

That rule alone would close on slow commands that are in nobody's way, such as a write that the array sits on. So a punctual heartbeat allows twice what it
overtook. Heartbeats avoid a path that has slow commands, so there a probe stands in, as long as the last heartbeat was punctual too.
At first we credited all that was in flight as the heartbeat returned. Virtual time passed that, and a real daemon did not: a heartbeat and four probes came back
together behind one read, each doubled what the last had let in, and the next heartbeat took 7 s. Counting only what was sent before it still gave 6 s, since a heartbeat easily passes a read that has only just left. Now a command needs a head start of a quarter of a period.

After BUSY or TASK SET FULL a path keeps to three quarters of what the array held, and adds one command for each round trip. At first a refused
command gave up its place while it paused, and the next in line tried at once. With 40 hosts on a task set of 32, a host sent 11,500 reads for some 860
answers, and heartbeats took 0.57 s. Now it keeps its place: 2,500 reads, and 0.17 s.
A refusal is forgotten after 5 s. At first it never was, and one BUSY to an idle host's heartbeat had a later burst of 32 reads begin one at a time.

All figures are in virtual time, from `src/device/congestion_test.cc`.

## The price

- A burst of 8 MiB from idle takes up to four round trips, not one. So does the return to full speed after a stall. A command of up to 16 KiB never waits for a large one.
- A large command that the array holds delays other large ones on an otherwise idle path, until the next heartbeat.
- An array that needs over a third of a second for a heartbeat gets fewer commands at once than it could take.
- Each period, the first 512 commands, and large ones up to 64 MiB, take a lock that a path's threads share. The rest read a clock and one word.

The lanes' budgets and [the images' shares](floods.md) stay. They bound a wide open window, and divide it, which it does not.

**Still missed.** One command is always admitted, and may have 1 MiB. Below 1.7 Mbit/s for each busy host, a heartbeat is therefore later than a third of the default grace.
And a link that slows down at a stroke must first carry what was rightly sent before.

## A stuck connection

A probe by TEST UNIT READY cannot tell a stuck connection from a stalled array, and a new login during a stall would only end the commands
that it holds. An iSCSI ping can, since targets answer it ahead of the LUN; open-iscsi does the same. A connection that has overdue commands is pinged, and
replaced if not one byte arrives for a third of the grace, and at least 2 s. That patience doubles with each replacement, until three minutes pass without one.
On a kernel device this is the kernel's business.
