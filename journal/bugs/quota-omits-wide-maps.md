# A quota omitted the maps of older versions

Fixed. Found by reading.

**How it showed.** Eight scattered overwrites under a snapshot left an image with 27 MiB, of which its quota counted 11.

**Cause.** The root counts only the map blocks of plane 0.

**Fix.** A count reads the planes' headers too. `atsfs du` goes on showing data alone, like `ls`.

**Cost.** Up to three more reads in each count, for a file that has a map.

**Test.** `test_the_maps_of_scattered_overwrites_are_counted`.
