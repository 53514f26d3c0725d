# Linux LIO: two defects that a first test missed

**Result.** Linux LIO's PREEMPT AND ABORT does not drain, so a reset follows it. Its own COMPARE AND WRITE stops being atomic once
one has been refused, so `qualify` refuses the iblock backstore and passes `user`. It holds, but for knowing LIO by its name:
every array now gets the reset [unless it was shown to drain](shown-to-drain.md).

**The problem.** Our simulator cannot show that atsfs works on an array that we did not write. LIO is the
one at hand. Trials before the project had found it sound (16 sessions racing on a counter, 281 wins, counter
281), and the first `atsfs qualify` passed it on every check. Both were wrong. All of this was measured on
Debian's 6.1.197 under QEMU, with the iblock backstore, except where it says otherwise.

## PREEMPT AND ABORT does not drain

The first check sent 32 writes, preempted, overwrote the range, and looked for late data. That could hardly
fail: the overwrite queued behind the late writes and hid them. LIO's source tags each command with the
key of the reservation's *holder*, not of its sender, so an abort by key cannot find a plain registrant's
commands. The check now reads the range as soon as the preemption returns, and again later.

| Disk | Barrier | Result |
|---|---|---|
| unlimited | PREEMPT AND ABORT | no late write seen |
| writes limited to 4 or 8 MB/s | PREEMPT AND ABORT | a write landed afterwards, in each run |
| writes limited to 8 MB/s | PREEMPT AND ABORT, then a reset | none in 5 rounds |

Options: refuse LIO; reset after every preemption on every array; or reset on LIO only. A reset makes every
host log in again, which P9 allows only as a rarity, so we chose the last. LIO is recognised by its vendor
name or its NAA company id. An LIO with both changed gets no reset, and qualify catches that only if its
disk is slow at the time.

The reset then seemed to hang. It was in `target_put_cmd_and_wait`, waiting for the idle victim to
acknowledge its TASK ABORTED replies. Any further command does that, and hosts retry at once; qualify now
sends one.

A recoverer's own session could hang too, in two of five runs of the cluster test on a busy machine. The guest's memory showed its PREEMPT AND ABORT
asleep, with its *own* registration on the list to abort: LIO puts it there when the victim holds the reservation. The next host to preempt that key then
spun in the kernel for good. We infer that LIO had aborted one of the recoverer's commands, and awaited the acknowledgement in the thread that would have to read it.
So on LIO a preemption first waits, for up to 2 s, until its session has no other command. A LIO under another name does not get that.

## COMPARE AND WRITE stops being atomic

The run on the slow disk also reported seven winners in one race of eight. Our first guess was the slow
disk. But it was the second run against that guest, and the first had had exactly six COMPARE AND WRITEs
refused for a reservation conflict. Without any limit on the disk:

| Run, in order, on one guest | The race |
|---|---|
| 1, 2: no reservations tested | 500 races, one winner each |
| 3: everything, the race first | 500 races, one winner each |
| 4, 5: no reservations tested | 7 winners |

LIO serialises the command with a semaphore, and releases it for a refused command that never took it. Each
refusal admits one more racer, for good. 6.12.124 does the same (6 winners), with a kernel warning for each
refusal. A fix was posted to linux-scsi in October 2026: "scsi: target: Only release caw_sem if this command
took it".

Every takeover has the victim's heartbeat refused, so this would put two owners on a region in ordinary use.
We looked for a way round it:

- *Ask TEST UNIT READY before each claim.* It narrows the window, but a claim in flight at a preemption or
  reset is still refused, and one is enough. Not built.
- *The ORDERED task attribute.* libiscsi cannot send it, and as we recall the source, LIO lifts the barrier
  after the compare. Not built.
- *Leave the check out,* so that LIO passes as we had expected it to. That would be a lie.
- *The `user` backstore,* where tcmu-runner does the compare under its own lock and the kernel still does
  iSCSI and reservations. It passes every check.

So qualify races a second time, after the fencing checks, and refuses iblock; so did `format`, in 10 of 10 fresh guests.
The cluster test runs on the
user backstore. That has a write cache and no FUA, which we had at first refused; claims now flush there.

## What the simulator learned

`scsi-transcript` sends some 90 steps to both arrays, and a test compares the answers. At first they
differed in these ways:

| LIO | The simulator now |
|---|---|
| A stranger's READ CAPACITY (16) is a conflict | the same with `--reservations name`; the device reads the size again after registering |
| Keys belong to name and ISID, but *access* goes by name, and the last to register or unregister decides | the same; we had modelled the keys as belonging to the name |
| The name that made the reservation gets no access under any other ISID, even with a key. This shut out `atsfs hosts` after a format under the same name | the same; observers of a given name now reuse their ISID |
| RESERVE without a key is NOT READY 08/00, not a conflict | the same |
| No unit attention at a login | `--no-login-attention`, which it had |

It also gained `--lio-preemption` and `--no-fua`. It does not model the semaphore: its compare and its write
are one step. Qualify's own test fakes that defect in the path.
