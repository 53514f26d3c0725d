# Convoys, and blocks and journal room that are lent ahead

**Result.** A busy worker's first writes cross to the core in convoys, and a write to a clone waits for no leaf of its origin.
Lending is built as [a patch](patches/lending.patch). **It wins, and alone matches thick.** But it lacks a replay, so it is not in the product.

**The problem.** Sixteen guests made [0.61 of thick's first writes a second](speed-with-defaults.md), and the first storm on new clones sent one more command for each write.

## The roofline

Thick makes 470,000 a second, so one thread has 2.1 us for each. The step itself touches about six cold cache lines, which is 0.6 us at 100 ns each.
A record has 33 bytes, so full pages would cost 0.016 commands a write. The workers' own limit is their 550,000 overwrites.
With eight guests on a busy machine the core took 3.7 us:

| Share | Of the core's time |
|---|---|
| 23% | The step, `try_place`. 5 points of that changed the leaf, and 5 found it. |
| 22% | The crossings: a cold frame, and then two sends for each write, each with the other thread's lock. |
| 19% | Encoding and sending the journal |
| 5% | Tending the pool |
| 31% | The rest: replies, sleeping and waking, zeroings and checkpoints |

## The designs

| | What it does |
|---|---|
| **Convoys** | Errands go to the core, come back, and hear of their records in batches, with one lock for each batch. The core prefetches the next frame. A leaf remembers that it is changed. |
| Lent blocks | A worker holds 512 zeroed blocks. It claims a hole under the map's lock, and sends the data at once. Once a turn it takes its records to the core. |
| Lent blocks and journal | It also writes those records itself, to a ring of its own. The core takes them over when it refills the stock. |
| Four batches | The journal has 4 writes in flight, in place of 16. |

The last three include the first. Sixteen guests wrote 4 KiB at depth 32 to sockets, at 200 us, on 32 TiB with no reserve. Every write was read back, and was right.
On 32 AMD EPYC cores all subjects took turns, in three runs of three rounds. Other tenants disturbed the third run, in which the CPUs waited for 144 s.

| Each run's median | Rate, to thick | Worst round | Thousands a second | The core's us | Writes to the array |
|---|---|---|---|---|---|
| Thick | 1 | | 469, 433, 142 | | 1 |
| d2a14340 | 0.72, 0.78, 0.68 | 0.70, 0.77, 0.58 | 327, 338, 166 | 2.59, 2.57, 3.63 | 1.02 |
| **Convoys** | 0.77, 0.80, 0.76 | 0.76, 0.80, 0.56 | 360, 353, 142 | 2.30, 2.34, 3.52 | 1.03 |
| Lent blocks | 0.75, 0.86, 1.00 | 0.74, 0.82, 0.76 | 354, 368, 142 | 2.16, 2.02, 3.18 | 1.03 |
| Lent blocks and journal | **0.99, 1.05, 0.92** | 0.97, 1.01, 0.85 | 457, 456, 229 | 1.28, 1.36, 1.87 | 1.13 |

So the gain is the journal's, and not the blocks'. [Our guess](visits.md) that lending could save only wake-ups was wrong.

The next table is one run of five rounds, taking turns **at a load of 80 on 32 cores,** so trust the counts more than the rates.

| | Rate, to d2a14340 | The core's us | All threads' us | Wake-ups | Writes to the array |
|---|---|---|---|---|---|
| d2a14340 | 1 | 2.07 | 11.4 | 0.17 | 1.03 |
| **Convoys** | 1.20 (1.04 to 1.32) | 1.84 | 10.2 | 0.11 | 1.02 |
| Lent blocks | 1.21 (0.96 to 1.32) | 1.64 | 10.1 | 0.11 | 1.03 |
| Lent blocks and journal | 1.29 (1.17 to 1.82) | 1.26 | 9.2 | 0.07 | 1.08 |
| Four batches | 1.13 (0.98 to 1.19) | 1.72 | 10.1 | 0.12 | 1.02 |
| Thick | 1.24 (0.84 to 1.50) | | 12.4 | 0.05 | 1 |

With eight guests, in two rounds, the first three made 1.10, 0.93 and 1.51. The lent journal then sent 1.44 writes for each, against 1.09.
The three parts of the convoys' change were not measured apart.

## What lending lacks

- **Nothing replays a worker's ring,** so a crash loses answered writes. That needs a feature of the format, a place for the rings, a replay that merges them, and the same in `check` and in readers on other hosts.
- A ring is reused without asking whether the core's journal has its records. An overwrite of a claimed block does not wait for its record.
- Lent blocks are never recalled, for a hungry peer or an unmount. Quotas do not count them. A failed write is not sent again.
- It serves only holes, so clones and snapshots gain nothing. The simulation and ThreadSanitizer have not run it.

The patch applies to the commit that added this entry. `ATSFS_TRY` names its switches, and it brings the script that compares them:

    bench/compare.py host --work first_writes --guests 16 thick new=build/bin 'lent=build/bin +lent' 'blocks=build/bin +lent_blocks'

## The extra command on clones

A write loaded its origin's leaf only to learn whether it lay over a hole. That cost it a round trip, and the miss began a read-ahead of the template's whole map: 1,024 reads on each host for 4 TiB.
A mask is right over anything, so the write now takes one and goes on. That one run of leaves is loaded beside it, or a guest that only writes would get masks over holes for ever.
A read that misses still begins the read-ahead.

`storm-clones --quick` on 200 TiB, with no reserve, ran once with each build. Its first round sent **3.27 commands a write, where it had sent 5.98.** The second sent 3.22 and 3.19.

**The second visit is still there.** Over a snapshot, `VersionedIo::finish` has 1.9% of a quiet daemon's samples, and a busy worker now makes that crossing in a convoy.
To answer before it would need [three new rules](early-answer.md#not-built-an-answer-with-no-second-visit-to-the-core).

## What is left of the number

No function of ours has 2% of a quiet first write's samples: it is [cold code](the-number.md#cold-code). So we tried huge pages, which shorten each miss of the TLB.
Two hosts for each subject ran at once on a busy machine, for four rounds.

| | CPU, us | Median, to thick | Wake-ups |
|---|---|---|---|
| Thick | 84 | 1 | 1.84 |
| As it ships | 143 | 1.11 | 2.80 |
| The code is copied to huge pages (`huge_code` in the patch) | 130 | 1.10 | 2.87 |
| And there is one heap, on huge pages (`huge_heap`) | 119 | 1.05 | 2.86 |

**On the quiet machine, with 16 hosts, the gain was gone.** With both, the number was 1.05 and 1.10 of thick against 1.03 and 1.06, for 181 and 194 us against 175 and 179.
A disturbed third run had 0.91 against 1.67, with rounds from 0.67 to 7.18.
Neither ships. Copied code is anonymous memory, in which a profiler finds no names, and all workers would share the one heap's lock.

**With no FUA** nothing was changed. A write and then a flush are two round trips, and thick sends no flush.
A bare round trip takes 0.40 ms and thick 0.62, so the floor of the median is about 1.65 of thick. The target of 1.3 cannot be met while we flush.
