# A table of snapshots was mended in silence (D314)

An independent test met it.

**Cause.** A new holder makes the two copies equal, and did not tell damage from a write that was cut off.

**Fix.** It logs the sector, or names it in the error. A change of the table still needs both copies: with one, an older table could come back and free what a clone reads.

**Cost.** None.

**Test.** `test_the_log_names_a_copy_of_a_table_of_snapshots_that_was_mended_in_passing`.
