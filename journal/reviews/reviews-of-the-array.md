# A review of the array's side, and of the fault tests that it changed

Someone who wrote none of it read the initiator, the paths, the saved writes, `qualify`, takeovers and succession
for faults, mostly where two changes meet.

## Found and mended

1. **A heartbeat could wait for itself.** A claim that the array takes and then fails is read back and flushed. A flush
   waits for resends. A resend now waits until a heartbeat has named its path. With only a new path left, that is a
   circle, and the host stopped: 12 seeds of 12 without the guard. Timed fencing had met the same circle, and had an
   exception. Now no heartbeat waits for a flush: it counts as failed, and the next one settles it. The random mix has
   all three faults, but needs them within one heartbeat.
2. **A supposed cache could go away with writes in the log.** Only a flush empties the log, and with no cache none is sent.
   So if one port had no page on its cache and a later one called it off, each reconnect sent the old writes again,
   for ever. In the test they landed on another host's data. The SAN's `terse` habit is the same on every port, which hid it.

`status` now says when takeovers reset the LUN. That is not counted as ill health, since on LIO it cannot be cured.

## Left, and why

- **A clone with the same identity, taken after the last heartbeat.** It differs from the LUN only in sectors that
  the host wrote since. Reading one back proves nothing, as a write in flight may have changed it. Proof needs a counter
  on the LUN that moves with each fsync, which is a write more on the main path.
- **LIO's shared initiator names are still known by name.** `qualify` catches them by behaviour, but only on its own
  host's first two paths. Refusing all such paths would refuse the usual setup of arrays that keep the standard. A probe at
  each mount must unregister a path, which on LIO shuts its twin out too, and we had no other array to try it on.
- **Flushes that turn slow in mid-replay.** In the simulation 16 s cost no host, and each of eight times from 18 s to 45 s cost
  the recoverer, and nobody else. A scenario now holds it to that bound. A host that has written may not yield before it has
  flushed, and P5 leaves it 40 s. The remedy is to drop the replay's writes from the log of resends and yield with no flush.
  That changes the argument for P2, and deserves more than a reviewer's patch.

Suspected, and not shown: an UNMAP that needs no command would vouch for memory, but its only caller asks first whether the LUN
takes one. An array that aborts queued writes, lets running ones go on and makes reads wait for them would pass for draining.

## Verdicts on changed tests

| Test | Verdict |
|---|---|
| `test_a_killed_daemons_writes_do_not_land_after_a_restart` | As strict. The held writes go to other sectors than the excused ones, whose number is asserted. |
| `test_a_host_logs_in_again_under_the_same_identity` | As strict. The mutation went with the library, and the check of the ISID is unchanged. |
| `test_export_restart.py` | Stricter where a guest must now go on, with its data read back. One test had lost its check of the reason: restored. It also kills after the rejoin now, since a kill before it is rightly cured by the resend. Its refusal is now a medium error, because a resend has come to wait for a full array. |
| `test_export_guards.py`, the device's tests of cache doubts | Stricter: a mutation must fail on a named line. The deleted tests went with their mechanism. |
| `CatchesAPreemptionThatDoesNotAbort` | Rightly expects a reset and no refusal. It had lost its lying PREEMPT and its honest control: both restored. |
| The device tests' fixture | As strict. It trusts preemption exactly where the old code did. |
| `heal()` sparing the stuck command | Stricter: P5's deadline runs while it is stuck. |
| The stuck command sparing logins (seed 21924) | Right, since a host with no path may be taken over, but it left stuck logins to chance. `LateLogin.AnyOneOfItsCommandsMayBeStuck` now sticks each in turn, and allows 12 s. |
| Mutations moved to other runs | Right. `sync_flushes`, `region_has_one_owner`, `lease_has_one_writer`, `overdue_host_holds_requests` and `overdue_recoverer_is_held` each break their own promise in 8 seeds of 8. The old runs all remain. The first three broke another promise there, at least in some seeds. The last two no longer go red there, as a second rule covers them. |
| `CheckedFile` and handles with locks | As strict for every other handle, and P3 is stricter. On handles that lock, holds of the lease are not recorded, so two writers there would show only in content and in the lock history. |
| An evicted host's answers from memory | Stricter: no grace of a heartbeat any more. |
| `test_a_lun_that_shuts_us_out_is_not_called_blank`, `test_a_fenced_host_can_unexport` | Unchanged and green. Both were mended in the system. |

`miscompare_is_read_back` now breaks P7 in 40 seeds of 40, and `journal_has_a_second_copy` P1 in 24 of 24. Every mutation that runs a scenario was
then tried on eight more seeds. Only `silence_counts_only_when_punctual` ever stayed green, in three, so it now gets 16 seeds.
`claims_wait_for_replay` stayed green in 7 of 24 single seeds, and gets 16 too.
