# A standby guest was taken for a left-over target

It lost a disk that it shared with another guest of its host. **Fixed.** Found by a tester.

**How it showed.** Two guests shared a disk with `locking=off`. The second had only read it when the first was started anew
and wrote. Then all its requests failed.

**Cause.** The rule against [left-over targets](late-target-without-locks.md) took any guest for one that had opened its disk
under a writer, and not written yet.

**Fix.** A write on the same host spares a QEMU that is known to have been started without `-incoming`. Between hosts nothing
changes, since two cannot share a disk that is written.

**Test.** `test_a_standby_keeps_a_shared_disk_when_the_other_guest_is_started_again`. Without the fix its read fails. A
standby that was migrated to its host, and has not written there, still looks like a left-over target, and is refused.

**Cost.** None.

**Attacks.** The rule had also stopped one source of a migration within a host, with no locks: one that had started under a writer and
only read. After this fix its `cont` overwrote what its target had fsynced. So did a source that had written, or had started on a free
image, which that rule never covered. The sentence of P4 on a QEMU that opened a held image does not allow for a standby.
