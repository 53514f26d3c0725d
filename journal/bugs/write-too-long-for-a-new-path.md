# A waiting write that was too long for a new kernel path jammed it

A hang for good. Fixed. Found by the review of c8361e0.

**How it showed.** A write waited for a path, and the only new one had an adapter with a lower limit. That path went
down hundreds of times.

**Cause.** The write had been cut to the old limit. The kernel refused it unsent, which passed for a lost connection.

**Fix.** A command that is too long for the chosen path is rejected as an array would reject it, and its caller splits
it. That rejection is not taken for one of FUA.

**Test.** `LatePath.IsGivenNoWaitingWriteThatIsTooLongForIt`, with its guard off, and
`test_a_long_write_that_waits_is_split_for_a_narrower_path`. Without the fix the write hangs.

**Cost.** None.

**Attacks.** By reading only: a rejected read or zeroing is split as a write is, and a write that was lost is waited out
before it can be rejected. Its test passes within its old limit.
