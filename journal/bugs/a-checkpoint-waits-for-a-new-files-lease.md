# A new file's destroyed lease and a stalled peer stopped a host's journal

A delay (P9). Open: D440.

**Found by.** Seed 1172307069, in [a campaign of new seeds](../reviews/seeds-of-f763fdf3.md).

**How it showed.** "h0/0 was well, yet waited 5.4 s for its own image". That was a reservation in a file with no damage. An overwrite in another file was answered at once.

**Cause.** The first checkpoint after a file's first write sets `has_root` in its lease (`Images::record_roots`). That lease had been destroyed, so the checkpoint waited for its mending.
The mending waits for an answer from every host, or for its takeover. One host was stalled, and a slow abort drew its takeover out to 17 s.
So the journal's tail stood still for 21 s. After 14 s all 64 pages were full, and the next change that needed a record waited.
A real journal has one page for each 256 MiB of the volume, up to 8,192.

**Fix.** None was tried. `Lease::record_root` already goes on if the lease stays damaged, so perhaps it need not wait. Whether a replay can do without `has_root` was not looked at.

**Test.** Seed 1172307069 shows it in a5c2054a. It is another run now. It was not shown on real processes.
