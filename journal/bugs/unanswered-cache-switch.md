# An unanswered switch of the write cache loses fsyncs

Broken: P1, and that every write of a guest that sees no cache is durable. Open. Found by the tester of clients and
connectors.

**How it showed.** A Linux guest on a socket saw no cache, and switched it on while the daemon was stopped in order, or
killed with its keeper. It went on sending no flushes, and its export was `serving`. A power cut of host and array then
lost what it had fsynced, in 3 runs of 3. By reading, a failed removal of the note does the same.

**Cause.** `ImageDisk::set_write_through` (src/export/image_disk.cc) saves "off" and removes the note before QEMU has its
acknowledgement. QEMU keeps the old setting, the guest reads that back, and a QEMU that reconnects does not ask for the
configuration again.

**Fix.** None yet. Suggested: leave write-through only on proof that the guest knows, at its first flush after the switch.
Simplest is never to leave it during one QEMU's life.

**Test.** `test_a_guest_whose_switch_of_the_cache_got_no_answer_keeps_its_fsyncs`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
