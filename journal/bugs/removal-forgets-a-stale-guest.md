# `rm` and `mv` forgot a stale guest

Broken: that a guest whose memory is older than its disk never writes to it. Fixed once that guest's host is back, and open otherwise. Found by a tester.

**How it showed.** A stopped guest's image was replaced by `mv`, or by `rm` and a copy. The guest was then migrated onto the new file.

**Cause.** Its host is listed in the old file's lease, and only `atsfs cp --force` looked there.

**Fix.** Whatever takes a file's name away for good waits up to 5 s, and fails with `EBUSY`, while a host that the lease lists says that it has a stopped guest on that file. A running guest's image is refused likewise.

Still open: a host that is away says nothing, and its lease does not show whether the writer was a guest. To refuse then would make every file that a dead host was writing undeletable. And an image
can be renamed under any guest, as on every filesystem. The target of another file then looks just like that of a migration to a copy of the disk, which must work.

**Test.** `test_nor_is_it_removed_or_renamed_over_while_its_host_says_that_it_lives`, where both succeeded. `test_a_stale_guest_is_not_migrated_onto_a_file_that_took_its_images_name` is expected to fail.

**Cost.** Availability: a host's word is by one bit in 32, so while it has stopped guests, other files that it was writing when it was fenced can be refused too. `--forget-lost-guests` ends that.

**Attacks.** Plain files that a host had open as it was stopped or fenced were removed at once, and an image a second after its stopped guest was killed. But a peer's `rm` took the lease before it was refused,
so the suspended guest could no longer be resumed. Now it first looks at the lease without taking it, if any host says that it has a stopped guest with that file's bit.
The test is `test_a_peers_removal_that_is_refused_leaves_the_guest_its_resume`. A peer's `mv` over the image was refused too and left the resume, 40 other files were removed beside the suspended guest,
and the image was removed once that had ended. An `rm` in the moment after the host has rejoined, before its word has reached the peer, still succeeds.
