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

## On real processes

These are of 2b078529, which ends no host that nobody needs: 120 hosts with default settings, 15,000 images on a new volume, and 45,000 requests a second.
There is only one run of each, on 32 cores. The scenarios were set up side by side and measured in turn, so up to 312 daemons of other volumes ran beside them.

| Scenario | Result | Stolen time |
|---|---|---|
| `few-keys` | 240 keys of 256, and 145 of 182 for 48 hosts with four paths. Every command worked. | |
| `many-deaths` | **32 resets**, and 64 changes of keys. Every image was writable after **36.6 s**. The survivors' longest request took 0.096 s. Every synced page was read back. | 19% |
| `power-cut` | **Failed.** A mount gave up, with "the LUN has no room for another key", so nothing was read back. | |
| `controller` | One reset, and 359 changes of keys. The longest request took 3.54 s. | 18% |
| `restart-all` | No reset, and two changes of keys for each at most. The longest request took 0.27 s. | 5% |

We have traced neither miss on real processes.

- No two takeovers shared a reset. The scenario starts 88 guests at a time, in the order of their hosts, and each dead host had 125. So the next host is probably needed only
  when the last has been taken over: 32 times 0.67 s after the grace. The board's wait of 0.4 s is then pure cost.
- After the power cut, 240 old keys leave room for eight hosts at a time. A mount of that commit waited a plain 45 s, which fails in the simulation too.
  Since 300fe0e2 [it waits while keys keep going](key-budget.md#a-power-cut), but this run is older than that.

**What the budget of keys costs guests.** It leaves each of 48 hosts three sessions, where c9a541fd had four. This is `storm` through vhost-user-blk at 200 us.

| | The number, ms | The other hosts' p99 | Commands for each first write |
|---|---|---|---|
| c9a541fd | 1.45, 1.40, 1.44 | 1.13, 1.12, 1.15 | 3.09, 3.10, 3.09 |
| 88a78f7f | **1.72, 1.82, 1.69** | **1.60, 1.67, 1.56** | **3.26, 3.25, 3.26** |
| 2b078529 | 2.83, 2.44, 2.36 | 2.44, 2.15, 2.09 | 3.23, 3.25, 3.34 |
| The same, with no filling of the journals | 2.24, 2.02, 2.34 | 2.04, 1.80, 2.11 | 3.23, 3.31, 3.24 |
| 2b078529 with `--max-keys=256` | 1.26, 1.34, 1.26 | 1.02, 1.06, 1.01 | 3.11, 3.11, 3.20 |
| The same, with no filling of the journals | 2.15, 1.37, 1.32 | 1.69, 1.09, 1.04 | 3.07, 3.27, 3.11 |

Only the rows of each pair took turns. The first pair had 0.13% of its time stolen at most. The second had up to 2.6%, and 96 more idle daemons beside it than the third, so it overstates the cost.
The round of 2.15 had 1.9% stolen, and the third pair's others none. We had first blamed the filling of the journals, but with four sessions it costs nothing that shows.
