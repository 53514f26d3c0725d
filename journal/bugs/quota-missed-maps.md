# Maps took space that no quota counted

**Found by.** An independent test of files and tenants.

**How it showed.** A write and a discard in each 128 GiB of thin files took 2 GiB under a quota of 32 MiB.

**Cause.** A count summed only blocks of data.

**Fix.** It adds the map and index blocks that a root page lists.

**Cost.** A file with data beyond 256 MiB is charged 2 MiB more for each 128 GiB that it touches.

**Test.** `test_maps_count`.
