# One QEMU with many disks used up the daemon's address space

Broken: no QEMU crashes the daemon. Fixed. Found by the review of c8361e0.

**How it showed.** It shared 8 TiB through each of 26 sockets. A read on the mount then aborted the daemon.

**Cause.** Nothing bounded the sum.

**Fix.** All mappings together may take 96 TiB, counted until they have been unmapped. So that a few disks cannot take that from
other guests, a table may be twice the host's memory and swap, and 1 TiB of an export's may wait to be unmapped in place of 8.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_one_qemu_cannot_map_more_through_two_sockets_than_through_one`
finds 10 TiB mapped without the fix. `src/vhost/mapping_test.cc` tests the sum, without mapping it.

**Cost.** A guest with more than twice its host's memory needs a file.

**Attacks.** By reading only: a guest with room to plug in more than twice its host's memory used to be served, and is now
refused. The test fails with the earlier program.
