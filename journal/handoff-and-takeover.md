# A successor's name when the source dies

**Result.** A successor's name outlives the takeover of its source: it lasts a minute from the handoff, or half a minute from the
takeover if that is later. The source is known by its host's name, so it may take the image back after a restart. This holds.

**The problem.** Twice in the [third check](reviews/third-check.md) (finding E) `atsfs handoff` exited 0 and a third
host took the image. The minute began only at the release, so a source that was taken over, or had
been and had rejoined, left a name with no time at all. We first wrote that into P4. The simulation had
no check for the rule; with one, the old code was red in 24 of 1,500 seeds.

There were three ways to that symptom:

1. The holder is taken over before it releases, or the name is set while its dead life still seems to hold.
2. The host that runs the command lost the image at its takeover, and a third host has it already.
3. The source takes the image back, as an export does after a restart in mid-migration, which cleared the name.

## How long the name holds

P5 gives a dead host's image back within the stale window and a minute. Time is counted in the
successor's heartbeats, and nobody knows their number at the moment of the death.

| option | why not |
|---|---|
| a minute from the takeover | the takeover ends after the window, so this always misses P5 |
| a minute from the first refusal | an image that nobody asked for would be kept an hour later |
| a minute from the handoff alone | nothing is left of it late in a long migration |
| the holder renews the deadline | it does not know of a name that the destination set |
| **a minute from the handoff, or half a minute from the takeover if that is later** | chosen: no new command unless a source dies |

The sweep after a takeover starts the half minute, and so does any host that asks sooner. Our first
version took for granted that the sweep takes each lease of the dead; review showed that it skips those
that need no tidying. If the successor is dead too, the name ends at its takeover, as it always did.

## Who the source is

The record named the incarnation that released. A restarted source would then have been a third host,
and its export would have died. It now holds 32 bits of a hash of the last holder's host name. That host
may take the image back by a lock, and may then write or delete it as before; for all others the name
keeps the time that it had. We do not start the minute
again at its next release: a host that locks and unlocks could then keep others out for ever.

A handoff that is to release is refused on any other host, since it could not do what it says.
`--name-only` works anywhere, as libvirt's hook needs, and the source is then whoever held the image last.

## Evidence

`tests/simulation/scenarios/handoffs.cc`, each guard's mutation, the check in every seeded run
(`checkers/handoff_history.h`), three more guards in `spec/leases.pml`, which has no clock, and two
tests in `tests/filesystem/test_leases.py`. The history checker is unchanged.
