# A bad copy of a map page stayed bad (D188)

A reading of the mending found it. A template is never written, so it kept one copy for ever, and a second fault lost its data.

**Cause.** Only a checkpoint wrote map pages, and only those that had changed.

**Fix.** Hosts look through the maps, and the holder of the lease writes the good copy over the bad one. An idle file is leased in the background for that. It costs a reading of each written map every ten minutes.

Mending with no lease, by compare-and-write, failed on paper. If the damage is zeros and the block is freed and zeroed for a guest, a late command writes into that guest's disk.

**Test.** `test_a_bad_copy_of_a_protected_images_map_is_written_again`, and the scenarios of `mending_maps.cc`.
