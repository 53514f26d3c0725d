# Another writer on its host hid that a source went on

Broken: P4. It lost data. Fixed. Found by a tester of [an earlier fix](source-that-had-not-written.md).

**How it showed.** A guest with no locks wrote, and migrated within its host. The old QEMU was left paused. A second migration failed after its switchover,
and the guest went on and flushed a write. The left-over target overwrote that.

**Cause.** A seek was passed over if another process of the host had changed the file. That was meant for a source whose own target had written.

**Fix.** The exception is removed. Such a source is [marked, and lets go](local-source-without-locks.md) before it comes to that. So a seek now does the
same whether the other writer lives or has ended, and whether that is an earlier source or a guest that shares the disk.

**Test.** `test_a_source_refuses_its_target_although_another_qemu_of_its_host_has_written`.

**Cost.** A QEMU that shares a disk and has not written it now also refuses the other's waiting target as it goes on, as one that has written already did.

**Attacks.** The first case passes, with `-drive` and `-blockdev`. After two migrations in a row, a first source that was continued neither wrote nor took the disk from the
third QEMU, on either host, whether or not it had written. The cost is real: when a guest that shares the disk is saved, the other's waiting target ends at its arrival. Only QEMU 7.2 was tried.
