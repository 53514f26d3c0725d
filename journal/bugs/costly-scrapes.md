# A user got the host fenced through the metrics

Broken: P12. Fixed. Found by the review of c8361e0.

**How it showed.** 400 processes locked byte 100 through the same 500 descriptors. Each scrape then took the core 0.12 s, and
250 came at once.

**Cause.** Each process was remembered with each file, under no quota, and passed for a guest that had lost its disks. Each
scrape walked them all.

**Fix.** A user's guests have 16,384 entries at most. One whose opening is still served is not listed as stopped. Scrapes that
wait share the next snapshot, and after each the core rests nine times as long as it took.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_users_locks_add_no_work_to_each_scrape`,
`test_what_is_remembered_of_a_users_guests_is_bounded` and `test_scrapes_that_come_together_share_their_snapshots` each fail
without their part.

**Cost.** A scrape can wait 2 s. Entries that an earlier daemon made are counted against nobody.

**Attacks.** By reading only: one QEMU can use up the entries of all guests that run as its user, as it already could their
openings. The three tests fail with the earlier program.
