# A lost slot passed for an empty one

Seeds found a joiner that took its host name beside destroyed slots (L33). Reading showed the same of initiator names, and a real spare then let a fenced host's writes land.

**Cause.** The search for former owners read a bad sector as zeros, and a slot that was mended with no copy as one that had unmounted. The joiner went on once the mending had failed.

**Fix.** All three refuse. A machine whose key still stands, or that has had the name since the loss, goes on. The cost: if slots are destroyed while no host is mounted, the other machines with given names need `--no-old-writes` once.

**Test.** `finds_the_slots_destroyed` and `finds_them_mended_with_no_copy` in `tests/storage/test_taking_a_name.py`; seeds 1073647901 and 473647997.
