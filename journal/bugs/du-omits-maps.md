# `atsfs du` left out the maps that a quota counts

Fixed. The manual had noted the difference.

**How it showed.** `atsfs du` showed less beside a quota than `atsfs quota` did: 9 MiB for at least 25, after scattered overwrites under a snapshot.

**Cause.** It summed only blocks of data.

**Fix.** It has a column MAPS, and `map_bytes` in its JSON. USED keeps its released meaning, and the two add up to what the quota counts.

**Cost.** It reads the root and the headers of each image that has further versions. The maps of those versions show only after the writer's next checkpoint.

**Attacks.** An independent test found the maps of versions counted twice beside a lost table of snapshots, and those of a plane whose header is lost left out with no mark. Both are fixed: that image now counts as damaged.

**Test.** `tests/operations/test_space_of_maps.py`.
