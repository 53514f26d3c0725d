# A paused guest on a socket escaped its fence by migrating

Broken: P4. Fixed. Found by the review of c8361e0.

**How it showed.** A guest was paused, its host fenced, and its image written elsewhere. Its resume was refused, but it was
migrated, and its target served.

**Cause.** Its rings were settled at the pause, with a stamp that was the same for every pause.

**Fix.** That stamp now holds the image's count of writers, as that of a hand-over does. Another count alone proves nothing,
since libvirt pauses a guest to save it, and it may be restored beside a copy. So it is refused if the lease, as its QEMU connected, also listed [a
guest that may be stranded](fenced-guest-migrates.md).

**Test.** `test_a_paused_guest_that_cannot_be_resumed_cannot_be_migrated_to_a_socket`. It fails on the programs of 798fa8f.

**Cost.** Each kind of stamp has 4,095 values, where hand-overs had 8,190. An older daemon ignores the count.

**Attacks.** A rightful paused guest, whose lease listed a crashed host, was migrated after a restart, a killed daemon, a
resume and a resize, and twice in a row. It was served in all seven cases. But the new stamps differ from those of 798fa8f
above a write count of 4,094: a guest that came from such a host, and had been paused and resumed during the copying, was
refused ([fixed](stamps-differ-between-versions.md)).
