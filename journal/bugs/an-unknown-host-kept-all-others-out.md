# A mended slot kept every host from mounting

Seed 1072500286 found it. The slots were mended with no copy, the mender died, and then the superblock was destroyed.

**Cause.** Such a slot claimed to know no feature. A host that mounts by the superblock's copy refuses beside one that lacks a feature, so nobody could take it over.

**Fix.** The slot gets the features that are on.

**Test.** `a_slot_of_an_unknown_host_keeps_nobody_from_mending_the_superblock`.

**Cost.** None is known, and none was measured.
