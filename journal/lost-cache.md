# When the array may have lost its cache

**The problem.** A write is acknowledged, the array loses power, and a later flush succeeds. The guest then
believes in data that is gone. `Cache.AFlushNeverVouchesForLostWrites` shows it with the guard removed.

| Option | Verdict |
|---|---|
| Fence at every lost connection | Safe, but a network blip would kill every guest, against P8. |
| Fence or resend only at a power-on notice | The notice can be lost with a reply, and LIO turned out to send none. |
| FUA on every write | Nothing to keep, but every write waits for the medium. |
| Keep a copy until a flush, and resend at every doubt | Chosen. It costs one copy of each write and at most about 64 MiB, and nothing on a LUN without a volatile cache. |

The alternatives were argued and not measured.

The plan was to wait for all commands to end, and then to resend in the original order. Two things changed:

- Resending in order puts old data over new for a moment, even when nothing was lost. A crash at that moment
  would take back a write under a running guest. So only the newest content of each sector is sent, in any order.
- Waiting for all commands would hang on a silent path. Instead, a command whose flight spans a disturbance
  does not count, and is sent again.

A path coming *up* counts as a disturbance too: it may have swallowed the notice while the path that carried the
writes has not yet been found dead.

## What a restarted daemon inherits

It has no copy of its predecessor's writes, so it can only refuse to vouch for them (export-lease.md).
A marker file carries the doubt across a further crash. We drew its bounds wrongly five times.

- **It outlived a fence.** A device that is fenced while resending never ends its doubt, so a crash hours
  later killed exports that were made since. Now the next login ends it, and the old exports are put on
  record as dead before that.
- **It covered the whole of a start**, so a start that never reached the array killed healthy exports.
  Now it covers a command that could hear the notice, and an INQUIRY, which cannot, goes first to meet a
  stall. Kernel devices keep the wide marker, because there the kernel can use the notice up.
- **A notice counted only until the key was registered.** But the predecessor's writes are at risk until
  the first flush, which comes after joining. A power cut in between let a guest's flush vouch for lost writes.
- **It covered every resending**, so a kill just after a reset or a lost connection cost healthy exports.
  Neither loses a cache, and the next daemon can ask the array as well as this one could. Now the marker
  stands for what only this process can know: a question for notices that is unanswered, or bad news that
  it has not yet answered by resending. That needs an array that tells a new session of the last one's end,
  which each login shows anew. It also assumes, as every restart does, that a lost cache ends the sessions.
- **Two commands could use the notice up unseen**, which the wide marker had hidden for a daemon's own
  writes: the one after a BUSY, and the probe of a login that hangs. Both now count as asking.

A restart's recovery flushes the cache, so an export that outlives one has no unflushed writes any more.

## The deaths that are needed

Each is a case in which a lost cache and an intact one look the same to the new daemon. None arises with a protected cache.

- The array lost power or failed a flush. The only copy died with the daemon.
- The reply to a question for notices was lost. The array says it once, and has no counter to read instead.
- A lost connection on an array that is silent at logins, or on a kernel device, where others hear the notice.

Two designs would end them all, and were argued, not built. The copy of unflushed writes could be kept in
the run directory, but it includes replays for other hosts, which a later life must never repeat. Or the export
could keep a checksum of each unflushed sector and read it back, at a cost to every write.
