# Proving the promises on somebody else's array

**Result.** `atsfs burn-in` is a host of its own, with no mount. Its hosts take steps together through files on the scratch volume, beside a load that never pauses.
It passes on our SAN and on LIO's `user` backstore, and catches each of the five lies that we gave the SAN. One emulated host has taken part through kernel paths. It has met no hardware. This holds.

## The problem

atsfs has never run on a hardware array. `qualify` runs on one machine for seconds, so it sees no failover, no power cut and no race between machines.

## A client of a mount, or a host of its own

| | Through a mount | As its own host (chosen) |
|---|---|---|
| Covers | FUSE and the workers too | the volume's code and the array |
| A fenced write | cannot be sent | is sent, under the fenced life's names |
| Compare-and-write | only as leases use it | thousands of races a second |
| The operator | mounts first | runs one command |

The second row decided. A daemon fences itself at the first notice, and its writes in flight land long before a takeover has ended. So through a mount, an array that checks no key at all would pass,
and fail on the first day that a write is stalled. This was argued, and the first design was not built.

The stubborn write waits until the host's key is no longer listed, since until then the array may rightly take it. It goes through a new login, so an array that checked keys only at a login would pass that part,
and has only the writes in flight to catch it.

## Agreeing through the volume

Each host has one file, with its step and its notes for the last two steps. A step is over when all have posted it. A free-running design would have kept the hosts busier,
but each check would have needed its own protocol to say what a page must hold. With steps, that is a number in a note.

A run's name is a digest of a new random number from each host, so posts of an earlier run cannot take part. A post is written again each second, since the array under test may drop it.

## What must never pass

- Each of eleven checks counts how often it was exercised, and a count of 0 is "not shown". Up to three more rounds are run for a check that outages have spoilt.
- A race counts only as far as the host both won and lost.
- A second writer's refusal counts only if the first could still write afterwards.
- A dead host counts only if a peer took it over. One that came back early would recover itself.
- A full volume counts only if the check finds no more than 1% free. Otherwise it was the array that had no room.
- A run that ends early, or lacks one host's results, passes no promise.

## Wrong guesses

The first run failed a sound array as rolled back. Each life of a host that has no restart record has a history of its own, so the burn-in now keeps one in memory.

- **An array that ignored FUA passed through a power cut.** Each write was followed by an fsync, which sent a flush. Guests' fsyncs mostly send none, so now the load has none either.
- **A sound array failed through a power cut.** The Device takes a compare-and-write on a sector that is no record for its own host's data, and so a peer's later win looked like a rollback.
  Each win is now followed at once by one that must lose, which ends it as a witness, and tests the compare as well.
- **With ten hosts, evictions took 35 s.** A victim with a default name registers again to ask whether it was only suspended, and that key can outlast its takeover. The stubborn write waited for it to be swept. To skip it then left nine hosts of ten untested, so a victim now does not ask.
- **A host could wait for ever to meet.** On an array whose compare-and-write is not atomic, two hosts that started together won one slot. One failed, and the other had no limit. Now it has the patience of any step.
- **Each eviction's reset counted as an outage** of 50 ms, which hid the remark that no path had failed. An outage now lasts at least a second.

A reviewer got a false pass in two ways. An interrupt in the first round passed, with one host evicted; now each must have been. And a port that the array does not prefer carries nothing, so it could lie;
the report now counts such paths. The same review had a user's `run-notes.raw` deleted as a leftover, so names must now match exactly, and a host that mounts meanwhile ends the run.

## Not built

A host that is killed cannot come back into its run, and a volume of over 256 GiB is not filled.

## `atsfs report`

The log already told of hung commands and long runs of BUSY, at most once in ten seconds. A vendor wants each command, so the daemon keeps the last 500 runs of like ones in memory.
A file would outlast a restart, but the core must not wait for a local disk. The core times each of its commands, for two readings of the clock. Workers time none:
their failures are noted as the core settles them, and one of their commands that hangs from its second tick on.

**Tests.** `tests/operations/test_burn_in.py` and `tests/operations/test_report.py`.
