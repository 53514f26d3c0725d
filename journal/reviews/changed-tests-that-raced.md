# A second reading of three replaced tests

The reader wrote none of them. Each was run three times, on two cores beside other tests. All three are at least as strict as before, and hold under the orders that failed the old ones.

## `test_an_answered_write_does_not_undo_a_later_one`: stricter

The old fsync and final comparison stay. The guarded case must now also inherit no request, which rests on no timing. Only the case without the guard waits for the repeated write.
With writes 100 ms slow after the restart, both cases passed 3 of 3. With the guard removed as well, the guarded case failed 3 of 3, as it should; the old one is recorded as passing then.

## `copy_beside`: as strict

No caller's assertion has changed. In place of counting 24 writes, it waits until a block has been written and every worker is inside a write, so the first block must have been read.
With that read 300 ms late, ten cases passed 3 of 3. They include the six that used to fail so, and the one that shows a torn copy without the guard.
`test_cp_keeps_out_a_writer_that_comes_later_on_the_same_host` was not run. The system call's number, 18, is x86-64's; elsewhere the wait would time out, and not pass wrongly.

## `test_guests_wait_out_a_stall_with_no_error`: stricter

Its loads, its stall of 3 s, its check of every answer and its bound on memory are unchanged. A first stall of 0.5 s is added in all three cases, reads included, so the test now makes the worst order itself.
With turns for whole requests, all three cases and the new test of small writes over snapshots passed 3 of 3. The reader did not run them without that fix, or with the array's process stopped.
That first stall is timed, so on a slow machine it may end before the backlog is full. The test is then the old one, and no weaker.
