# A reader on a third host takes a named image

Broken: that a name keeps third hosts out, and that a guest runs on if its migration fails. Open. Found by the tester of
clients and connectors.

**How it showed.** A `qemu-img convert` that was tried on a third host in the 2 s before a switchover beat the target,
since its lock waits and polls: 4 runs of 4, by the second migration. QEMU said "completed", and the target could not lock
byte 101. With libvirt and the hook the source could not go on either, and stayed paused. No data was lost. By reading, a
target on a socket is refused for good after `--wait`.

**Cause.** `find_obstacle` (src/lease/lease_rules.cc) lets every reader past before it looks at the name.

**Fix.** None yet. Suggested: make a live name an obstacle for a reader on any host but the successor and the last holder.
Those two hosts' own tools still need a rule: grant no lock that has had to wait while a name stands.

**Test.** `test_a_reader_on_a_third_host_does_not_take_a_named_image`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
