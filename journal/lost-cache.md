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
A marker file carries the doubt across a further crash. We drew its bounds wrongly three times.

- **It outlived a fence.** A device that is fenced while resending never ends its doubt, so a crash hours
  later killed exports that were made since. Now a rejoin ends it. That is safe even if the daemon dies
  before the old exports have noticed the fence: their records name an incarnation that is no longer the
  latest, so they come back dead anyway. It can also end a doubt of the *new* device early, but that one
  acknowledges no write until its resending is over.
- **It covered the whole of a start**, so a start that never reached the array killed healthy exports.
  Now it covers a command that could hear the notice, and an INQUIRY, which cannot, goes first to meet a
  stall. Kernel devices keep the wide marker, because there the kernel can use the notice up.
- **A notice counted only until the key was registered.** But the predecessor's writes are at risk until
  the first flush, which comes after joining. A power cut in between let a guest's flush vouch for lost writes.

One needless death remains, and the independent check meets it: a daemon that is killed just after a
reset of the LUN or a lost connection, before it has resent. Its own next login may have used a notice
up, and on LIO the lost connection is the only sign there is. We kept the refusal, and the guide lists it.
