# What a host may answer from memory

**Since replaced by option 1,** because [a clock can stand still](bugs/stopped-clock.md). The wait in a takeover remains, for older versions.

**Result.** A host answers from memory only for 1.5 heartbeats after its last good one, and otherwise asks the array first. No
takeover ends until 3 heartbeats after the victim's last, so a host that has been taken over gives no stale answer. This holds.

## The problem

The array refuses a fenced host's commands, but a hole, a size, a discard that changes nothing and an fsync on a
protected cache need none. A host believed its memory for half a stale window after a heartbeat, while an eviction took
milliseconds. A host that was evicted and cut off answered zeros 6.9 s after a peer had written there and closed.

We had known half of this. The documents allowed "until its next heartbeat", which is no limit for a host that is cut off, and
the simulation excused a deposed host's answers altogether. With that excuse removed, 2 of the first 1,000 seeds were red on
the old code. Three directed scenarios were red in their first seed, and so was a test on real processes.

## Options

1. **Ask the array before every such answer.** It needs no clock at all. But a hole read and an fsync on a protected cache
   then cost a round trip where they cost none, and that fsync is in series in the number that we are judged by. Not built.
2. **Keep half a window, and make every takeover outwait it.** One span and one wait. With room for drift an eviction then
   takes as long as the window itself, which is what `evict` is there to avoid. Not built.
3. **Shorten the span, and hold all requests when it runs out.** A heartbeat that is half a second late would stop every
   guest of the host, and an array that takes a second for each command would stop them for good. Not built.
4. **A short span, and ask the array once it has run out.** Chosen. It is option 1 in bad times and free in good ones.

The rule: *a host knows that it held its claims until 1.5 heartbeats after it sent its last good heartbeat, and at the moment
when it sent any other command that succeeded. A request made later than both is answered only after one more command.
No takeover ends until 3 heartbeats after the victim's last.*

It is enough that the host held its claims when the request was *made*: whatever a peer did later is concurrent with it. So a
read or write of real data vouches for itself, and the first write's path gains no round trip even when the heartbeat is late.

## What it costs

| | Before | After |
|---|---|---|
| A hole read or a no-op fsync, in calm | no command | no command, and one more reading of the clock |
| The same, with a heartbeat over half an interval late | no command | one read of a sector |
| A takeover of a stale host, or a restart | no wait | no wait |
| Evicting a host that has been silent for 7 heartbeats | no wait | no wait |
| Evicting a host that can still reach the array | no wait | until it has rejoined, 3 heartbeats at most |
| Evicting any other | no wait | 3 heartbeats |

The scenarios in `eviction.cc` assert the first four. The span ran out, with a request waiting, in about a tenth of the seeded runs.

## What it assumes

No clock runs twice as fast as another over those seconds. The simulation's differ by up to 1.56. The victim's clock
counts pauses and suspends (`CLOCK_BOOTTIME`); one that a hypervisor stops does not, and nothing short of option 1 could help it.
A jump forward at the victim only ends its span early. At the recoverer it would end the wait early, so the wait is 24 short sleeps, of which
a jump shortens one. The LUN's contents depend on none of this.

The span derives from the heartbeat and not from the window, so a longer window, or a grace beside it, changes nothing here.

## What I got wrong

I first let every successful call of the device vouch. But on a protected cache a flush succeeds with no command, so the very
fsync in question would have vouched for itself. I saw that in reading, before any test ran.

Holding an overdue host's requests is now needless for safety under reservations: its mutation stayed green. It is still what makes timed fencing
safe, and its mutation has moved to a timed scenario.
