# A new quota or limit missed reservations and copies

**Found by.** An independent test of files and tenants.

**How it showed.** An open file reserved 3 GiB 12 s after a quota of 32 MiB. A copy ignored a new limit, and `top` did not show it.

**Cause.** Neither passed a meter, so the file looked idle and its policies were not read again.

**Fix.** A copy is metered. Quotas that are over 3 s old are read again before a reservation, and beside a write that takes a block.

**Test.** `test_a_new_quota_reaches_an_idle_file_on_another_host`, `test_a_copy_is_metered`.

**Cost.** Those reads of the quotas.
