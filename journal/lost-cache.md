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
