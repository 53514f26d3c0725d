# A write vouches for its fsync

**Result.** A write and its fsync take one round trip, where they took two. [visits.md](visits.md#numbers) has the times.

**The problem.** Every answered write is durable, so an fsync has nothing to do. It still read a sector, to show that the host had not been taken over.
The array's audit showed four commands, two of them in series, for a first write and fsync on a file. The number was 1.46 of thick there.

**The rule.** Each answered write earns one voucher for its file, up to 32. They lapse 50 ms after the latest write, and none counts while the heartbeat is overdue.
An fsync that spends one reads nothing. What it says is true even after a takeover, so the clock decides only how soon a fence is reported.
The core still flushes a volatile cache.

| Also tried | Outcome |
|---|---|
| No time limit, and no flush | 300 seeds passed, and five scenarios broke, among them `a_host_stops_when_the_lun_goes_back_in_time`. |
| Answering fsync with `ENOSYS`, so that the kernel never asks again | A further tenth off the number on the mount, but no fsync could report a fence. |
| A count that outlives its lapse, as in the first trial | One write would bring back 31 old vouchers. The count now starts again. |

The simulation's checker for P3 keeps its own count, and excuses a late sync only within those three bounds.
