# `qualify` and `format` overwrote the LUN of their second URL

Fixed. Found by the review of c8361e0.

**How it showed.** `atsfs qualify EMPTY,OTHER`, with no `--force`, overwrote a MiB of fsynced data on the volume that was mounted
from OTHER (P1).

**Cause.** Only the first URL was asked what it was and whether it was free. The other identities took the other URLs, registered,
and wrote.

**Fix.** Before anything else, every URL, or every member of a multipath map, must answer and be the same LUN. `format
--skip-qualify` compares its URLs too, since it would take the wrong LUN if only that answered in time.

**Test.** `test_urls_of_two_luns_are_refused_before_anything_is_changed`. Without the fix `qualify` and `format` write, and name no mistake.

**Cost.** A login for each URL. With a path down, `qualify` and `format` refuse until it is left out of the list.

**Attacks.** The first case is gone. With one serial number on both LUNs, `qualify` and `format` each still overwrote a
MiB of the mounted volume, since only the first URL is asked whether it is free.
That is [mended](two-luns-with-one-serial-number.md).
