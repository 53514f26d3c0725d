# A reader on a third host takes a named image

Broken: that a name keeps third hosts out, and that a guest runs on if its migration fails. Fixed. Found by the tester of
clients and connectors.

**How it showed.** A `qemu-img convert` that was tried on a third host in the 2 s before a switchover beat the target,
since its lock waits and polls: 4 runs of 4, by the second migration. QEMU said "completed", and the target could not lock
byte 101. With libvirt and the hook the source could not go on either, and stayed paused. No data was lost. By reading, a
target on a socket is refused for good after `--wait`.

**Cause.** `find_obstacle` (src/lease/lease_rules.cc) let every reader past before it looked at the name.

**Fix.** A name is an obstacle to every reader on a third host, and after `--name-only` to QEMU's tools on the other two.
Not if `--name-only` found nobody writing, nor to a handle that is being woken.

**Test.** `test_a_reader_on_a_third_host_does_not_take_a_named_image`, and `no_reader_slips_in_between_release_and_claim`.
Without the fix the reader gets its lock.

**Cost.** A name that nobody cancels keeps those readers out for its minute, as it does writers.

**Attacks.** Guests that share a backing image and an ISO were migrated under names while others ran on both, with locks and
without. None was kept out.
