# The core sees no timeouts, and no task is ever cancelled

**Result.** A command returns only when no copy of it can still land, and no task is ever cancelled. The price is that a request
can hang for as long as the array is away. This holds.

## The problem

A command that timed out may still land, after its retry, after a handoff, or after its block has
been reused. If "unknown" is a result that callers see, every call site has to get that
right. Decided on paper.

## Options

1. **Return "unknown", and quarantine what the command touched.** Every layer needs a quarantine.
2. **Fence the host at the first timeout.** Simple, but a 90 s stall of the array would then kill
   every VM, against P8.
3. **Never return until the outcome is known.** The device waits, or kills the old copy for certain
   by a new login or a preempt, and sends it again.

We chose 3. Then "wait for my requests" really is a drain. One doubt is left, a compare-and-write
that won before it was resent, and `claim/` handles that once.

The same reasoning ends tasks. Destroying a suspended coroutine could free a buffer that the device
still holds. Instead, fencing fails every command and wakes every wait, and tasks return by
themselves. The simulation crashes a host in the same way, so that path runs in every seed.

Bounded waits count only time in which the host's own heartbeats succeed. Otherwise a stall of the
whole array would use up a write's patience, and the guest would see an error that P8 rules out.

## The cost

A request can hang for as long as the array is away. For a VM's disk that is the better failure.
