# Takeovers share a reset, and sessions outlive it

**Result.** The death of 32 of 120 hosts costs one reset if their images are asked for together, and six or seven if that takes eight seconds.
Every image is writable after 17 or 24 s, and a survivor's longest write takes 0.06 to 0.52 s, in three seeds each. A reset costs a session
whose commands are all answered no login and no change of keys. The figures are from the simulation, on the `limited` array.

## The problem

With [no verdict](shown-to-drain.md) each takeover reset the LUN, and each reset made every session log in and probe its key. On real processes, 16
deaths among 128 hosts stalled the others for 8 s, and 64 among 256 for 148 s. On the `limited` array 240 logins alone take 3.6 s, and their probes hold the array for 2.4 s.

## What each change gains

| Change | Gain | Cost |
|---|---|---|
| Takeovers use [the board](shared-resets.md) | Those that begin within 0.4 s of each other share a reset. A trial of only this took 64 deaths from 66 resets to one. | 0.4 s for each takeover that needs a reset |
| A recoverer waits up to 3.5 heartbeats for the group's graces to end | Three hosts that die 0.7 s apart cost one reset, and more without it. | That wait |
| A session outlives a reset | At most 8 logins for 32 deaths, where all 176 of the survivors' sessions logged in for each reset | 0.2 s more for a command that was aborted in silence |
| Its key is looked for in the list, and not probed | At most 72 changes of keys for 32 deaths, of which 64 are the preemptions | None |

The wait applies only to three or more hosts: two cost two resets at most.

## Built, and taken out

At first one need took over every host that had fallen silent with the victim, if they were three or more. Needs that came over eight seconds then cost
two resets at most, and a survivor's longest write took 0.4 to 0.6 s. But it ended hosts that were only cut off, which breaks P8, and the check of the promises
went red. Since sessions outlive a reset, the five more resets lengthen no write. [The patch](patches/taking-over-unneeded-hosts.patch) has that rule.

A failed controller under 120 hosts now holds a write for 2.7 s at most. 120 preemptions take 1.2 s of that.

## Why a shared reset is enough

A recoverer first reads the board after READ KEYS has shown none of its victim's keys. It is served only by a higher number, which was posted
later, whose reset was sent later still, and which is marked as ended only after the reply. `spec/shared_reset.pml` was written first, and fails without any
one of those four orderings. The board's format is as before, so a host of c9a541fd can lead or follow. Its takeovers reset alone, which the model allows to anybody.

## Not built

| Option | Why not |
|---|---|
| Preempt the group's keys at once, and take each over only when it is needed | A host without keys is ended all the same. |
| Group hosts by the wall-clock times of their last heartbeats | It would help a joiner, but nothing else trusts those clocks. |
| Keep a kernel path through a reset | The kernel may have logged in again unseen, and there is no login of ours to save. |

## Wrong guesses

- We expected kept sessions to do no harm. But the logins after a reset had been keeping hosts in step. With a queue of logins of 18 s after a power cut, two or three resets became five or six.
  The leader lost its own session to its reset, was last in the queue, and was replaced every 5 s. It now keeps that session quiet for 0.1 s.
- That left four to seven resets in 4 of 24 seeds. A host whose own login had taken 16 s still called its other path failed after 5 s. It now allows for the queue that it has seen, and 24 seeds of 24 pass.
- The time of the last login was remembered for ever, once resets no longer renewed it, and made the board wait 1.4 s. A mutation that stayed green showed it.
- A host that was fenced while a session waited for its answers then logged that session in. Seeds 1000000220 and 1000000394 showed it.
