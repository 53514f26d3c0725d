# Silent hosts are suspended, and can come back

**Result.** The death of 32 of 120 hosts costs one or two resets, in whatever order they are needed, and no host that nobody needs is taken over.
After a power cut, 120 hosts with new initiator names can write in 33 s, where they took 133 to 142 s. Both figures are from the simulation;
[bad-days.md](bad-days.md) has those of real processes.

## The problem

On real processes 32 deaths [cost 32 resets](taking-over-together.md#on-real-processes), because each host was needed only once the last had been taken over.

**Why no sharing alone can cure that.** A host is drained only by a reset that begins after its key has gone. If losing its keys ends a host, then P8 lets them go only after
a need. So a need that waits for the last takeover needs a reset that begins after the last one ended. The only premise that is ours to change is that losing its keys ends a host.

## Options

| Option | Verdict |
|---|---|
| Take over all that fell silent together | [Built before](patches/taking-over-unneeded-hosts.patch), and it breaks P8. |
| Reset first, and preempt each host when it is needed | The reset's notice stops only one command of a session. The second is accepted, and a preemption may not end it. |
| Wait longer for more needs | Those that wait for this takeover never come. |
| **Remove the keys early, and let the host register again** | Chosen. |

## Why it is safe

Two rules that we had do most of it. A path with no key logs in before it registers, which ends what it had in the fabric. And it changes nothing until a heartbeat has
named it, which fails once a takeover has begun. `spec/suspension.pml` was written first, and fails without any one of these:

- The heartbeat that names the path also clears the mark `drained`.
- The suspender sets that mark only if the host has not written its slot since the suspension began.
- A returning host reads the superblock and then its slot, after it has registered. So a recoverer, a repair or a format either is seen or sees the key.
- Guests' reads too wait for that heartbeat. No reset would end one, and it could return a block that had become another file's.
- The takeover still preempts, since any command that succeeds vouches for the host's memory.

A host whose slot shows no suspension stays out, so other software can still fence it by its keys.

## What it costs

- Among eight or more hosts, one that has been fenced registers once under its old key, to read that it has been.
- A suspended host whose slot is damaged as it returns fences itself (D111), since nothing else says that it was not taken over.
  For a damaged superblock it reads the copy. To wait for the mending would gain nothing, since a mender needs every live host.
- Hosts with a given initiator name are not suspended. A spare may have had the name meanwhile, and on some arrays our REGISTER would admit the spare's late writes.
  Nor are those on kernel paths, where no login of ours ends what is in the fabric. That is D42.

## The power cut

The first host that finds room takes over its own last boot, and suspends the 119 others, which frees their keys. Each of the rest then waits its own grace.

| 120 hosts, new names | Writable after | Changes of keys | Resets |
|---|---:|---:|---:|
| Before | 133 to 142 s | about 4,400 | 8 to 23 |
| With suspension | 54.8 s | 2,754 | 2 |
| And waiting hosts leave a list alone while it shrinks, and keep their sessions | 41.0 s | 1,336 | 1 |

We had expected the second row to take 40 s. But 224 waiting sessions rushed at each free place, and their refused REGISTERs stretched 2.4 s of preemptions to 20.
A joiner cannot skip its own grace by the mark, since a host is suspended after only half of one. It does count that half as watched.
