# A preemption is trusted only where it was shown to drain

**Result.** A preemption is followed by a reset of the LUN, unless `qualify` has seen this array and firmware end writes that were
in flight. A test that proves nothing then costs resets, and not data. This holds.

## The problem

Linux LIO's PREEMPT AND ABORT returns while the victim's writes are still on their way to its disk, so atsfs
followed it with a reset, if the vendor was called LIO. TrueNAS can run LIO under other names. It then passed
`qualify` on a fast disk, where one burst of writes was over before the preemption came, and let writes land
on a slow one.

## Options

| | |
|---|---|
| A longer list of names | It fails open, for every array that we have not met. |
| Always reset | Simple and safe, but every takeover, and every buried path, makes all hosts log in again. |
| Test harder, and trust whatever passes | No test is hard enough for a disk that is idle today and slow next year. |
| **Trust only positive evidence** | Chosen. Whatever goes wrong with the test costs resets, and not data. |

The evidence is the array *ending* a write: TASK ABORTED, or no answer at all. Thirty-two writers keep the LUN
busy, each write unlike the last, and the preemption strikes at a different moment in each round. Three rounds
with such a catch, and none in which a write lands late, are a verdict. An array that just waits for the
victim's writes and answers GOOD may drain perfectly well, but cannot be told from a fast disk, and so gets
resets.

A late write no longer makes a LUN unfit. It is unfit if a write lands after the *reset*, which is now raced
in the same way. Where the abort drains, that race uses a plain PREEMPT, or the reset would have nothing to show.

One run of `atsfs qualify` for each row, on the simulated array, which has one name in all of them. The
times are from a busy machine.

| Its preemption | Service time | Rounds that caught a write | Verdict | All of `format` |
|---|---|---|---|---:|
| drains | none | 0 of 60 | resets | 0.5 s |
| drains | 200 us | 12 of 18 | no resets | 1.1 s |
| drains | 1 to 2 ms | 12 of 12 | no resets | 4.1 s |
| drains, and aborts in silence | 200 us | 12 of 12 | no resets | 6.9 s |
| aborts nothing | none | 0 of 60 | resets | 0.6 s |
| aborts nothing | 200 us | 0 of 60 | resets | 1.0 s |
| aborts nothing | 1 to 2 ms | a write landed late | resets | 2.9 s |

The sixth row is the reason for the design: sixty rounds under load saw nothing wrong with an array that never
drains, and an earlier run of the same row did see a late write. Repeating the test would not have been enough.

`format` first tried 12 rounds. One run at 200 us caught a write in only 13 of 30, at which rate about one
format in twenty would have missed its three, so it now tries up to 24.

## Where the verdict lives

In the superblock, since a LUN that holds a volume cannot be tested again. A flag would travel with a copy of
the volume to another array, so the field is a hash of the LUN's names, vendor, product and firmware revision,
and each host compares it with what every login tells it. The revision is in it because one product can change
its whole target in an update and keep its LUNs' names. The price is that each update of the firmware brings
the resets back, until `atsfs qualify --record-in` has been run on an empty LUN.

## What it cannot do

It samples. An array that drains in every round, and not under some other load, is trusted wrongly; so is one
that changes under the same revision. docs/array-freedoms.md lists that as an assumption.

## How `qualify` and `format` share a LUN

These rules hold, and are more than [an operator](../docs/storage.md#qualifying-a-lun) needs.

- If the array is away by then, it says so and waits: without limit if it has data to put back, and otherwise for two minutes.
  If the array refuses the old content, it names the sectors.
- Meanwhile the sector before them holds a tag, which keeps a second run out. With `--force`, that one watches for 10 s,
  and if nothing stirs it tests in the 32 MiB below. A run that was only stalled then puts its own back, and stops with an error.
  It may disturb the second, which therefore gives an error in place of "not fit": run it again.
- If somebody else registers a key or formats the LUN meanwhile, it stops with an error, as `format` does.

`atsfs format` runs the same checks, shorter and without the count of keys. `--skip-qualify` leaves them out.
They cannot run on a LUN that has a volume or its keys. `format --force` then goes on, and says so, only if that volume is intact and
needed as much of the array: not if it is a copy with no reservation, or had timed fencing where the new one has not. Otherwise
qualify an empty LUN of the same array, and give `--skip-qualify`.
