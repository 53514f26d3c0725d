# The early answer: a first write over older data in one round trip

## The problem

After a snapshot, and on a clone, a first write goes to a dirty block, and only a mask hides the stranger's bytes around it. So the record that widens the mask, the `own`,
had to follow the data: two round trips. Just after a snapshot the number was [2.15 to 2.77 times a thick LUN's](cost-of-snapshots.md).

## The decision

A *promise* with the data's checksum goes out beside the data, and the guest is answered when both are back. It changes no map. Whoever finds one with no `own` after it
reads the pages, and compares. Writes of up to 128 KiB are promised, and a host has at most 2 MiB open.

| State of a first write | Answered? | A replay or a repair | A reader on another host | A change of its pages | Scenario in `promises.cc` |
|---|---|---|---|---|---|
| The promise is unwritten | no | older data | older data | waits for the reservation | `a_first_write_is_answered_only_after_its_record` (in `snapshots.cc`) |
| Written, and the data is missing or torn | no | older data, once the mismatch is proved | older data, once the journal still has no `own` | the same | `a_promise_whose_data_never_landed_shows_nothing`, `no_misread_in_a_replay_keeps_a_promise` |
| Both have landed, and the `own` is unwritten | **yes** | new data | the bytes that it compared | is not sent until the `own` is written | `a_write_that_was_answered_on_its_promise_outlives_its_host`, `a_promise_is_kept_by_a_restart`, `no_misread_in_a_replay_breaks_a_promise`, `no_change_reaches_promised_pages_before_their_own` |
| The same, but the checkpointer took its mark before the `own` | no | either | either | the same | `a_promise_that_the_tail_has_passed_answers_nobody` |
| The same, and the pages cannot be read | maybe | a replay waits; a repair sets the file aside | an error | | `a_promised_page_that_cannot_be_read_delays_the_takeover` |
| The `own` is written | yes | new data, unread | whatever the block has | goes | `a_reader_on_another_host_sees_what_was_answered_on_a_promise`, `a_seal_and_a_release_wait_for_every_own` |
| The write failed, and a `withdraw` is written | with an error | older data | older data | is a first write | `a_write_that_failed_but_landed_joins_no_snapshot` |

`tests/check/promises_test.cc` has the repair and a destroyed lease. `check` passes over promises, since no finding depends on a mask.

### Where the design was not enough

- **A mismatch on another host proves nothing.** Between its read of the journal and its read of the page, the `own` and an overwrite can land. It would then return
  data from before both writes. The first model made the two reads one step, and so missed that. Now the reader reads on in the journal, and starts again if it cannot.
- **A write may have both new pages and pages that the version has.** An earlier overwrite of the second kind can land later, and spoil the checksum. Only the new pages are promised.
- **A match can be a misread too,** such as zeros where zeros were promised. It would show a stranger's bytes. So a match is read twice.
  It is not proved like a mismatch, which would rewrite answered data.
- **A withdrawal has no deadline.** A promise that stayed open could be kept by a replay after its snapshot was sealed.
- **Only the checkpointer's mark can pass a promise.** Each file's checkpoint takes a mark too. By arithmetic, 125 of those a second would have made 4% of writes wait, which is the p99.

All changes on the core wait in one place, `BlockIo`, so overwrites, patches, zeroings and revivals need no rule of their own.

### The `own` waits for the next record

Sent at once, it makes five commands for a lone write. Now it stays in the open page until the next record or checkpoint, so the count is three, as before (`tests/budgets`).
The price is that an overwrite of that very page must first send it: two round trips. A database's log does that at each new page.
So after any such wait the host sends its next 256 `own`s at once. That choice was reasoned, and not timed.

### Not built: an answer with no second visit to the core

A worker still has the core add the pages to the mask before it answers. Without that visit, reads would have to wait for promises, the `own` could not be allowed to fail,
and a checkpoint would need room in a full journal. It would save one crossing between threads.

## The remainders of snapshots

None of the three that were left loses data or answers wrongly. An overlay on a deleted snapshot gets errors. A truncate on a full volume is followed by ENOSPC.
A restart can free a reservation beyond a file's end, which holds no data.

## What was measured

A first write over a snapshot took two round trips. By the array's audit it now takes one, with three commands, on each front end,
on the core and on a worker. **The number itself, and the night, have not been timed since:** no quiet machine was free.

Two other misses were looked at, on a busy machine.

| Miss | Change | Result |
|---|---|---|
| Rates under 32 snapshots | Each request looks into 32 leaves. That walk is now inline, copies no entry, finds a leaf by hash, and an entry by a table of counts. | Its share of the program's own samples in `many-snapshots` fell from 20% (434 of 2,164) to 11% (282 of 2,656), in one run of each. The rates varied too much to judge. |
| `send` trebles a neighbour's p99 | Beside guests, a snapshot is read in four commands of 128 KiB at a time, in place of two of 1 MiB. | It passes the scenarios of backups. It must slow a send, and neither side of that trade could be timed. So it is only [a patch](patches/short-reads-of-snapshots.patch). |
