# Zeroing ahead

**Result.** One host keeps up to 512 GiB of unowned regions zeroed, spread over the whole region table, and every search prefers them.
Nothing was added to the format. On an array that zeroes 1 GiB/s, 10,240 random writes to a new image fell from 8.55 s to under 0.5, and
a first write in the storm no longer costs a WRITE SAME while the storm lasts. This holds, but the times are of an overloaded machine.

## The problem

A first write needs a zeroed MiB. On an array that zeroes 1 GiB/s, 10,240 random 4 KiB writes to a new image took 8.55 s, against
0.37 on a thick LUN, and mkfs of 2 TiB took six times as long. A host's pool is 1 GiB at rest, and [cannot outrun the array](dry-pool.md).
On an aged volume the free blocks lie apart, so each first write also cost a WRITE SAME of its own: 4.1 commands in all.

## What was built

A region that is released in order with no dirty block already says `zeroed`. So the filler (`src/space/filler.h`) only claims, zeroes
and releases, with the pool's own code, and P2, P3 and P6 rest on what they did.

| Question | Answer |
|---|---|
| Who fills? | The janitor: the lowest slot that has not missed three heartbeats. Two at once only waste time. |
| Where is the reserve? | Everywhere. Each stripe of 512 regions has its share, in its emptiest regions. Stripes are filled in golden-section order, so half a reserve is still even. |
| How is it found? | A search starts at a random place, as ever, and reads 64, 256, 1,024 and 1,024 records until it meets one. Repeated misses put the next try off, by up to 30 heartbeats. |
| What counts? | Not a zeroed region with under an eighth of a dirty neighbour's free blocks. Trims leave such crumbs everywhere. They would pass for a full reserve, and cost a claim for each few blocks. |
| When? | A lap of the table begins once the slots show that a 32nd of the reserve has been claimed or freed. An idle cluster sends nothing. |
| How hard? | One batch of about 32 ms, then as long a rest. 16 times as long after a batch that had to queue. Nothing while the heartbeat is overdue, or hosts grow by over 256 blocks in one. It also stopped for slow heartbeats, until it became [a chore](scheduler.md#zeroing). |
| On a full volume? | It takes no more than half of a stripe's free space, and drops its one region when a host is hungry or has blocks to free there. |

## What was not built

These were decided on paper.

- **Larger pools.** They would hold 48 times the space, zeroed for hosts that may never grow, and a crash makes it all dirty.
- **A fixed place**, such as the start of the table. It fills up with data, and must then move. Where it went has to be recorded, or searched for in 100 MB.
- **A cursor in the filler's slot.** That needs a feature flag, so an older volume would have no reserve until it is upgraded. And 40 hosts that start
  at one cursor race, while hosts that start at random behind it leave holes that keep it from moving.

The price of having no record is that a thin reserve is hard to find: a search sees 1% of 200 TiB. So the last part of a reserve, or the first
minute's filling, serves only some claims. And only the filler knows its size, so `status` samples the table.

## Numbers

`./dev bench first-use,while-filling,storm-refill`, on 200 TiB at 200 us. The machine had a load of 200 on 32 cores, which slowed thick,
QEMU's export, four to five times in the short works. So these show that zeroing is out of the way, and are no measure of the ratio.

| Seconds in three rounds, after ten idle minutes | Thick | atsfs |
|---|---|---|
| mkfs of 2 TiB | 1.57, 1.69, 1.39 | 0.34, 0.36, 0.31 |
| An OS install | 13.0, 26.4, 14.1 | 13.5, 10.3, 12.9 |
| A growing database | 1.92, 1.40, 1.92 | **2.98, 1.84**, 1.51 |
| A restore of 3 GiB | 10.1, 10.3, 10.4 | 7.2, 6.3, 6.2 |
| 10,240 random 4 KiB writes | 2.20, 1.80, 1.17 | 0.35, 0.46, 0.38 |

The database lost two rounds. It takes under a hundred blocks, which the pool has at rest.

**When it runs out.** The reserve had reached about 350 GiB. One host's random writes took 269 GiB of new blocks before it had to zero most of
them itself. That disk's 10,240 writes took 3.4 s, and with no reserve at all they take the 8.55.

**A busy guest on the filler's host,** with 4 KiB overwrites at depth 8, in five rounds: 16,200 a second in the median (15,100 to 17,200), and
16,200 with no reserve (14,400 to 17,900). Its p99 was 1.0 ms (0.9 to 4.4) against 1.3 (0.9 to 1.8). The filler zeroed 330 to 610 MiB/s meanwhile.

**The storm,** on the aged volume that is 90% full, in five rounds: 2.63 to 2.72 commands for each first write while it lasted, and 1.00 to 1.05 more to
refill the reserve afterwards. Starved hosts put several records in one journal page, so expect 3.1 on a quiet machine: the data, two pages, and
0.1 for the rest. That is still 4.1 in all.

## A thin reserve

37 regions among 200,000 lie 5,400 apart, and a search gave up after 2,048. Each miss put the next look off for longer.

| Trial | Of 8 seeds, those in which a host zeroed 304 of its 320 blocks itself |
|---|---|
| Look 16 times as far, once, after a search that has found the reserve | 6. The search at the mount has always missed, since nothing is filled yet. |
| **Look that far whenever zeroing makes under 4 GiB/s, but for a minute after such a look has missed** | 0 |

A miss reads 16 MiB, and zeroing the region would take a quarter of a second or more. It was not timed on real processes.

## What remains

- The work is moved, and not saved. On an aged volume the array still serves one WRITE SAME for each first write, later.
- If the lowest slot's host is of an older version, or has `--zero-ahead 0`, nobody fills.
- Zeroing does not slow other commands in the simulated array. So the heartbeat's rule is shown only by delaying heartbeats, and its thresholds are guesses.
- The filler hears of a burst on other hosts up to two heartbeats late.

## How it is checked

`tests/simulation/scenarios/reserve.cc` has a story for each rule, which fails when the rule is removed, and a crash of every manner at each step.
In one, 40 hosts grow at once among 200,000 regions, with at most four reads for each claim. Seeds from 50,000,000 have a reserve under every fault,
and so do the histories, where the array's profile allows it.
