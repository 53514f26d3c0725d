# A repair could not heal an unreadable page

**Found by** an independent test of the operator's tools.

**How it showed.** One 4 KiB of leases, regions, buckets, slots or attributes was unreadable. Every repair failed with a write error. It had set its mark by then, so no host could mount again.

**Cause.** It wrote each record as 512 bytes. An array must read the rest of the physical sector for that, and cannot.

**Fix.** If such a write fails, the whole page is written, one page at a time. The sectors that could not be read get bytes that still count as damage, until their own turn.

**Test.** `test_a_repair_rewrites_an_unreadable_page`.

**Cost.** None is known, and none was measured.
