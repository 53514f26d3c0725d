# A rollback or `receive` that failed late did not tell of its change

Fixed. An independent test found it, by failing the array's writes from each step on.

**How it showed.** On a full thin array, `snapshot rollback` said only "the array is out of space", as it does when it has done nothing.
But the image had lost all that was written since the snapshot, or had grown by zeros. A `receive` that shrinks its image did likewise after its commit.

**Cause.** Only a failure of the table's own write was explained. The change of size, the ticket and the release can fail too.

**Fix.** Once the table or the size has changed, a rollback's error says that it may have been made, and to run it again. `receive` says that the stream was received.

**Test.** `test_a_rollback_that_meets_a_full_array_at_any_write_hides_no_change` and `test_a_receive_that_fails_after_its_commit_says_so`.

**Cost.** None.
