# The independent check on real processes

tests/history was written from the promises and the user documents alone. Its README says what it
checks. This entry holds the decisions, and the figures of the two long runs.

## Decisions

**One time line without synchronised clocks.** The checker needs only "this ended before that
began". On several machines every timestamp is a round trip to a witness. Estimating each machine's
offset would be cheaper, but it assumes bounded drift, and P10 needs order at a millisecond. That
was not built. The price is two round trips for each request: half of a 4-core machine at 48 hosts.

**Faults follow from the seed.** Each machine works out the same schedule and inflicts its share,
so no machine commands another.

**Errors need a cause.** Every error, EBUSY, ENOSPC, eviction and long wait must be explained by
something in the record. Otherwise a system that refuses everything passes.

**A late write must be aimed.** With only the random load, timed fencing beyond its delay showed only
if a held write happened to hit a place that was read later, which is no basis for CI. Now one client overwrites one place
until its host stalls, and another takes the image, rewrites that place and watches it.

## An hour at 48 hosts

Commit 46f72b5, on one 32-core machine that other work kept busy (load average up to 108). Stale
window 8 s, a 24 GiB volume with a volatile cache, and on each host clients of both the mount and an
export. It used about 4 cores. Checking took 8 minutes and 6 GB.

    python3 tests/history run DIR --hosts 48 --seconds 3600 --fault-gap 1.5 --pace 0.05 \
        --exports 1 --stale-window 8 --size-gib 24 --calm 40 --seed 48

## Separate machines

Commit 4c4b7ad. 48 hosts on 48 one-core virtual machines that could not reach each other, the SAN on
an 8-core one, and the witness on another. Nine minutes at the default stale window, with
`--seed 7 --fault-gap 5 --pace 0.03 --exports 1 --calm 70`. The network was tunnelled and the
processors unequal, so the times are rough. On top of the seeded faults:

- The SAN's machine lost power, and with it unsynced writes, three times. The last time all 48 hosts
  did too. Hosts also lost power singly, and 12 at once.
- Machines were frozen for 6 to 30 s: single hosts, 12 at once, and the SAN's.
- Two hosts could not send to the SAN for 30 s, three could not hear it, and four were cut both ways.
- The clocks of 34 hosts and the SAN were set wrong by 20 minutes to 47 days, in both directions.
- Two machines were replaced by new ones under the same host names.

## What they showed

| | The hour | Separate machines |
|---|---|---|
| Requests and events | 9,210,704 | 1,682,358 |
| Reads checked | 2,687,995 | 483,862 |
| fsyncs | 1,187,476 | 225,871 |
| Changes to the medium in the audit log | 13,740,091 | 2,436,737 |
| Faults, counted for each host hit | 2,112 | 175 |
| Fences | 957 | 116 |
| Images taken from a failed host | 2,344 | 262 |
| Late writes that the array stopped | 1,110 | 46 |
| Handoffs taken up | 2,879 | 416 |
| Filled by one host at the end | 99.9% | 99.9% |
| Saved writes lost, foreign bytes, late writes that landed | 0 | 0 |
| Verdict | **failed**: 6 violations of P4 | passed, but see the second finding |

On the separate machines a silent host was fenced after a median of 16.0 s and at most 16.5 s (36
cases with the SAN well). After everything had lost power, 47 hosts were saving data within 10 s of
being started, with a median of 4.0 s. The other was cut off again meanwhile.

Two findings, both in bugs.md and both fixed since:

1. **A third host's unlink ignored a handoff's successor.** Five times it deleted the image. Once a
   rename got in between, so the unlink failed but had cleared the successor, and a fourth host
   wrote. Both reproduce on 46f72b5, and neither does after the fix.
2. **A reader without a lease lagged by more than 2 s around a fault of its writer**, by 10.7 s in
   one case. The verdicts above excuse that, as the guarantees did for a while. Today's checker does
   not, and finds 40 such reads in the record from the separate machines.

Neither long run has been repeated since those fixes. The short runs in CI have.

## Wrong guesses

The checker's first alarms were its own mistakes. It took for violations: the fencing that `format`
does to test a LUN; the sweeping away of keys that ended tools had left; a host preempting one of its
own paths; a third host that waited until the successor was done; a successor's name lapsing when
the successor failed; and a source taking its image back with QEMU's lock.
