# Attacks on the early answer, suspension, visits and the vouched fsync

The reviewer wrote none of them. **No lost write, stranger's byte or second writer was found.** Three ways to keep blocks that nobody needs were, and are fixed.

## What was found

| Order of events | Cause | Scenario |
|---|---|---|
| A snapshot's table cannot be written, and the host dies before its next checkpoint | Restoring the table raised its epoch, which hid the cut. `collection_due` was only in memory. | `a_death_just_after_a_failed_snapshot_costs_no_space` |
| A first snapshot fails at the root, and the host dies in the next one's cut | `has_table` was true in memory, so the second attempt skipped the checkpoint. | `a_death_in_the_second_attempt_at_a_first_snapshot_costs_no_space` |
| The host dies as a flattening begins | Copies reached the journal before `is_flattening` reached the root. | `a_flattening_copies_nothing_before_it_is_on_record` |

Each scenario breaks P5 without its fix.

## Guesses that were wrong

These were settled by reading.

| Guess | What stops it |
|---|---|
| A fill, a flattening or the zeroer reaches promised pages, since none goes through `BlockIo` | A fill writes only pages in no mask. A block is freed only after a checkpoint, which writes the `own`. |
| A file's checkpoint passes an open promise, and the replay skips it | Only the root's counts are skipped. |
| A restart goes on writing, and a second replay judges the old promises | The lease names the new life first. |
| A reset that is no longer wanted still marks the suspects as drained | It returns an error. |
| A reused or mended slot inherits `drained` | A new life starts from a blank record, and the mender always resets. |
| A visitor's record goes by a path that no heartbeat has named | `link_of()` gives only those that may carry changes. |
| A shared session sends a command after its caller was told that it is lost | `close()` ends the calls under the sender's lock. |
| A voucher hides a write that is not durable | None is answered before it is. |

`VersionedIo::promise()` copies a request's buffer during a visit, although `visit.h` says that no step touches a guest's memory. No harm was shown.
Real threads were only read, and not run.

## Runs

- About 1,800 storms of promises (`promise_storm.cc`). In the first 300, a quarter of the replays kept an open promise, and one in fifteen found a broken one. Only the three bugs above showed.
- 900 runs of `suspensions_race_with_takeovers_and_with_new_lives`. In the first 300, half took over a suspended host. None was red.
- 1,750 fresh seeds with clones or many promises, a third of them with long errors. Two were red at db06b9c4:
  - 1098100020 is the third bug above.
  - 98100074 (P8) is a flaw of the test, **and is still there.** `arm_for_takeover()` must choose a command that no heartbeat waits for. It takes a session that has written for one that is up.
    But a session that outlives its own reset is brought up again, and the stuck command was a read in that, on the host's only path.
