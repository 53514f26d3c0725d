# A snapshot was deleted under qemu-nbd, qemu-io and qemu-storage-daemon

**Found by.** An independent test of the operator's tools.

**How it showed.** `snapshot delete` succeeded, and the tool's overlay had lost its base.

**Cause.** Only a lock of byte 201 held a snapshot, and these tools lock only byte 100.

**Fix.** Either does.

**Test.** `test_a_snapshot_is_kept_beneath_a_tools_overlay`.

**Cost.** A delete is refused while such a tool has the snapshot.
