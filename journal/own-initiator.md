# An iSCSI initiator of our own

**Result.** We wrote our own iSCSI initiator, because libiscsi let failed and short commands pass for successes. It also doubled
small reads at depth 64. This holds.

**The problem.** An outside reviewer put a proxy between a host and the array, made commands fail harmlessly,
and rewrote their replies in ways that RFC 7143 allows. With the response code Target Failure beside status GOOD,
or with GOOD and a residual, a read returned another file's bytes, a synced write was lost, and two hosts held
one writer lease. We had judged a command by its SCSI status alone, and by a read's residual only when that status was GOOD.

**The rule now** is in one function, `scsi::to_reply`, which serves iSCSI, SG_IO and the simulation: a command has
succeeded only if its transport says so, its status says so, and every byte was moved.

- A Target Failure is a *lost* command, not a failed one. SAM says that the command may then still exist in the
  array, so it is sent again only once its session is dead. The simulated array runs half of them after answering.
- A short transfer has ended, so it is just sent again.
- Both count towards the 64 failures after which a command is an I/O error. Otherwise a sector that always fails so
  would have the host log in again for ever.

## Options

| Option | Verdict |
|---|---|
| Keep libiscsi, and check residuals | It mends the underflow only. Version 1.19 drops the response code, and does not say how many bytes really came, so a short read with no residual passes too. |
| Keep libiscsi, and read the stream beside it | Not built. It needs a second parser of PDUs, which is most of an initiator. |
| Carry a patched libiscsi | Not built. A distribution's fixes would no longer reach it, and it would stay as slow. |
| Our own | Chosen. Some 1,300 lines, of which only `Connection` knows a socket. MD5 and CRC32C are still libraries'. |

Speed was the second reason. One process and one session, through the `Device` with no filesystem, against
`atsfs-san` at 200 us with a protected cache. Three alternating runs of 3 s on a quiet 32-core machine, 6703402 against 525b339:

| Load | libiscsi, a second | ours | libiscsi, us of CPU each | ours |
|---|---|---|---|---|
| 4 KiB reads, depth 1 | 3,108 / 2,961 / 2,987 | 3,015 / 3,183 / 2,984 | 54 / 61 / 64 | 58 / 50 / 58 |
| 4 KiB writes, depth 1 | 3,094 / 3,065 / 2,882 | 3,061 / 3,166 / 2,953 | 56 / 59 / 68 | 56 / 50 / 59 |
| 4 KiB reads, depth 64 | 84,536 / 72,678 / 72,243 | 152,876 / 142,274 / 144,777 | 6.3 / 8.1 / 7.6 | 3.7 / 3.9 / 4.2 |
| 4 KiB writes, depth 64 | 159,448 / 149,685 / 150,463 | 173,731 / 160,411 / 164,561 | 6.1 / 6.6 / 6.5 | 3.9 / 4.1 / 3.9 |
| 1 MiB reads, depth 8 | 1,688 / 1,630 / 1,566 | 1,583 / 1,650 / 1,626 | 246 / 272 / 292 | 272 / 258 / 245 |
| 1 MiB writes, depth 8 | 2,110 / 1,948 / 1,817 | 2,876 / 2,992 / 2,575 | 421 / 494 / 498 | 250 / 229 / 302 |

The CPU includes making and checking the data. At depth 1, and for large reads, nothing changed. Elsewhere a turn of
the loop is one `sendmsg`, one `recvmsg` takes many replies, and a whole block goes out with its command instead of
waiting to be asked for. The loser is 6703402 itself.

The benchmark's `direct` peer uses this initiator too, so it has become faster along with us.

## What we had not thought of

- **A redirection can change the port.** A login ends the old session only within one portal group. libiscsi
  followed a redirection anywhere, and we then took the old commands for dead. With timed fencing a late write
  landed over a synced one in the test that we wrote for it. The group of the first login is now binding.
- **A refusal may come before the data has left.** We used to drop the session then, which is why half of all single
  BUSY replies cost a login. The reply now waits until the Outbox has passed that command.
- **A guest may change a buffer in flight.** With data digests that would be a wrong digest, and any guest could end its host's
  session at will. So data is copied when, and only when, data digests are on.

The simulated array and this initiator have one author, so the initiator is also tested against tgt, under six kinds of terms, and against LIO.
