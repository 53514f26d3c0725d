# Fencing by the device, or by waiting

**Result.** The array fences by default, and waiting is an option for a LUN with no reservations. To cover stalls of 90 s by
waiting takes a failover from 16 to 114 s, and a longer stall still corrupts data. This holds.

**The problem.** A write that a host has queued has passed every check that the host can make. Either
the array refuses it (persistent reservations), or the survivors wait until it must have landed, as
VMFS and sanlock do. Some LUNs have no reservations, so both are built; `--fencing timed
--max-io-delay T` chooses the second at format time.

**What timed fencing does.** A host sends nothing once its last heartbeat is half a window old. So a
recoverer, having moved the slot to `fencing`, sleeps for half a window and T, and then calls the
victim drained. All else is the same code.

**Safety**, in the simulation, on an array with no reservations, a window of 15 s and T = 30 s. The
victim loses its heartbeat and goes on writing for as long as it dares. The checker is the one that
watches every other run: it holds the array's audit against the slots.

| Scenario | Each write is delayed by | Result |
|---|---|---|
| `timed_fencing_holds_within_its_delay` | 29.99 s | P3 holds, in 20 seeds of 20 |
| `timed_fencing_fails_beyond_its_delay` | 90 s | `broken P3: a write of h0/0 changed sector 126976 after its takeover` |
| `stalled_host_is_shut_out`, with reservations | 90 s | P3 holds |

In the second, the late write lands on an image that another host has rewritten, and nothing in the
system notices. CI requires that run to stay red. The first goes red too if the guard
`overdue_host_holds_requests` is removed.

**Cost**: from a host's death until a peer has written to its image. Virtual time, a window of 15 s,
20 seeds each (`atsfs-sim scenario failover_times --count 20`).

| Fencing | Least | Median | Most |
|---|---|---|---|
| by the device | 15.1 s | 16.3 s | 16.9 s |
| timed, T = 5 s | 27.6 s | 28.8 s | 29.4 s |
| timed, T = 30 s | 52.6 s | 53.8 s | 54.4 s |
| timed, T = 90 s | 112.6 s | 113.8 s | 114.4 s |

**The choice.** The device, by default. The customer has seen stalls of 90 s, so T would have to be
at least that: failover takes seven times as long, misses P5's window plus a minute, and is still
only as safe as the guess. Timed fencing also trusts clocks, which nothing else here does: a
recoverer whose clock runs fast or jumps forward waits too little. For that reason the random runs
with timed fencing leave the clocks alone.

**A wrong guess.** The first version of the safe scenario held *all* of the victim's metadata commands
for ten minutes, to stop its heartbeat, and broke P3 on its second seed: a compare-and-write on a
record that nobody else had touched landed after the takeover. T bounds every command, not only data.

**Resends.** "Sends nothing" was at first true only of new requests. The device retries after BUSY and
resends after a lost path, and both landed after a takeover. The first fix had a host fence itself
once it had had no path for half a window and T. That missed BUSY, and a resend just inside the limit
could still take T more. Now the device itself holds every change while the heartbeat is overdue, so
an outage of any length costs only time if nobody takes the host over.

**One interface.** The core first tested the superblock's flag wherever the two differ, in nine files, and nobody could
list the differences. They are now the questions of `src/claim/fencing.h`, with a class for each way, and every seed runs as
it did. Most questions are only yes or no: what follows from the answer needs the state of a session or a takeover, and moving
it into the policy would have made the policy know both. `check --repair` keeps a branch of its own, because the checker
shares no code with the core.

## Random seeds

Seeds from 10,000,000,000 on use timed fencing, on an array with no reservations. A first trial had made
T longer than any fault, 14 windows. Then no takeover ends while the faults last, and it found only late recoveries.
So T is now 3 s to two windows and 2 s, and the nemesis cuts its delays to fit; pauses, outages and
cut-offs keep their full length. Of the first 10,000 such seeds, 16 were red:

| Seeds | Cause | Fix |
|---:|---|---|
| 6 | P3: a recoverer that had been taken over itself still changed its victim's slot or event. Those went by the control lane, which is not held back | They use the metadata lane |
| 1 | P3: a joiner won its slot unseen, was taken over, and then took the slot again | It recognises its own key, and ends |
| 9 | P5: dead rescue slots were taken over one after another, at T each; and the check did not allow what P5 does for each recoverer that dies | All at once. These seeds' deadline has one wait more for each dead recoverer that a slot names, and one if no host is mounted |

With those fixed, and a check of handoffs added, 3 of 12,000 were red:

| Seeds | Cause | Fix |
|---:|---|---|
| 1 | P6: only changes were held, so a *read* was sent again after the takeover, and met a block that had been freed. `timed_fencing_discards_a_late_read` gets another file's bytes that way | A read that returns while the heartbeat is overdue waits for the next |
| 2 | P4: a handoff named a host that was still in a rescue slot, and the name lapsed when it moved. That can happen with reservations too, for a shorter time | Such a host is not mounted, so the handoff is refused |

Of 30,000 more, one was red (P5). Every host slot was dead, and each rescue slot was being fenced by a
recoverer that had died too. A joiner with no slot can fence only rescue slots, so nobody could ever mount.
Such a joiner now replaces their recoverer unasked, which is safe because they have no journal.

**Failing the late read was not enough.** On an export a read went straight into the guest's memory, so a
late one had put another file's bytes there by the time that it failed with EIO. A review saw that, and we
first only wrote it down. Now the simulation looks into the buffer of every failed read, which turned the
same scenario red. A timed volume reads into memory of its own and copies after the heartbeat. That costs one
copy of each read, which we have not timed; volumes with reservations pay nothing. Wiping the buffer after the
failure would have been free, but the guest could have looked before.

## What a format waits for

`format --force` destroys a volume, unless a host that has it mounted beats within its grace;
it looks for those even if the superblock is gone. Stalled hosts, and any that mount meanwhile, are
fenced. Over a volume with timed fencing that takes its grace and its `--max-io-delay`. If such a
volume has lost both superblocks, 15 s and the new delay stand in for those. A LUN that looks blank may be
such a volume, so a format for timed fencing always waits, unless you vouch for the LUN with `--new-lun`.
Over a volume or a reservation it waits for the new delay even so, and releases the reservation only then.

Without `--force`, `format` also refuses a volume whose start has been wiped, which a repair can mend.
It reads a sector of each 192 KiB in the first 140 GiB for that, except where a thin array says that it has no space, and so can take minutes.
And it refuses while another format or a `qualify` is at work, or if one was cut off. `--force` takes the place of such a
format, which then writes no more; for timed fencing it first waits for 15 s and the longer of their delays.
The LUN cannot be tested while it has that format's mark, so give `--skip-qualify` too.
A `qualify` whose place it takes writes no more either. For timed fencing it waits for 15 s and the new delay, even with `--new-lun`; otherwise it resets the LUN.

## Who sends a change, and what stops it once it is late

| Sender | What stops it | Test |
|---|---|---|
| A host, on any lane but control | Its last heartbeat, at each try and until an iSCSI target has acknowledged its bytes | `test_closed_window.py`, `test_slow_wire.py` |
| A compare-and-write on the control lane, or by `grow` or `upgrade` | The record that it expects has changed | the simulation |
| A heartbeat over a damaged slot | The host [ends](bugs/timed-host-was-revived.md) once it is overdue | `test_timed_revival.py` |
| A repair | Its last look at its mark | `test_late_repair.py` |
| A format, or `qualify` | Likewise | None has a closed window |
| Zeros over a slot or the settings note that cannot be read | Nothing. Late, they are one destroyed page | None |
