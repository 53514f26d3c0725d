# A copy of an image forgets that its guest sends no flushes

Broken: P1, and that every write of a guest that sees no cache is durable. Open. Found by the tester of clients and
connectors.

**How it showed.** A socket's guest that saw no cache was saved, and restored beside a copy of its disk on an array with a
volatile cache. A power cut lost what it had fsynced, in 3 runs of 3. Neither `atsfs cp`, cp nor qemu-img keeps the note.
By reading, every guest that comes from an array with a protected cache is such a guest.

**Cause.** The attribute `user.atsfs.write_through` (src/export/image_notes.cc) is the only record of the guest's mode,
and `ImageDisk::connect` takes its absence for write-back.

**Fix.** None yet. Suggested: carry the mode in the guest's own memory, beside the mark in the used ring's flags
(src/vhost/ring_state.cc). Or treat a guest that arrives with used rings as write-through until its first flush, which
also mends [the unanswered switch](unanswered-cache-switch.md). Have `atsfs cp` copy the note too.

**Test.** `test_a_guest_with_no_cache_keeps_its_fsyncs_on_a_copy_of_its_disk`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
