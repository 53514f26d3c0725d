# A guest that saw no cache was served write-back beside a copy of its disk

Broken: while a guest sees no write cache, every write is durable before it is answered. Fixed. Found by the tester of clients and
connectors.

**How it showed.** Such a guest was saved, and restored on a socket beside a copy of its disk. A power cut lost what it had fsynced.

**Cause.** The image's attribute was the only record of the guest's mode, and no copy has it.

**Fix.** The mark of a settled ring, which is in the guest's memory, says that the guest writes through. A claim heeds that as it
does the attribute. To write through until every arriving guest's first flush would have slowed each migration.

**Test.** `test_write_through_guest_loses_nothing_beside_a_copy_of_its_disk` in `tests/guests/test_disk_features.py`. Without the
fix the last write is lost.

**Cost.** A new value in the used ring's flags. An older daemon takes it for a ring that another server has settled, so it serves the
guest, but cannot tell the target of one stop from that of a later one. A guest that an older daemon saved has no such mark.

**Attacks.** The first case was run again with a Linux guest, and is gone. The test fails with the programs of c8361e0. A
migration between an older daemon and a newer was not tried.
