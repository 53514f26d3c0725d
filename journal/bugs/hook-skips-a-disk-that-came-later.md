# libvirt's hook does not check a disk that came to the volume after its domain had started

Broken: that the hook refuses a guest whose host was fenced. Fixed. Found by a tester of the clients.

**How it showed.** After `virsh blockcopy --pivot` onto the volume and a fence, the hook let the migration begin. QEMU failed at the switchover,
and the guest could then not be resumed.

**Cause.** libvirt calls no hook at a pivot or an attach, so the domain's mark lacks that volume. The hook took that for a disk that the migration would copy there.

**Fix.** The two look alike in the XML, and neither image need have a holder. So the hook asks what `cp --force` asks: whether a guest that lost
the image may live. If so, it fails the migration.

**Test.** `test_so_it_does_if_the_disk_was_moved_onto_the_volume_after_the_domain_had_started`. Without the fix the hook says nothing.

**Cost.** A migration cannot copy a disk over an image whose lost guest may live, until `atsfs handoff --forget-lost-guests`.

**Attacks.** Only read, and its test run again. An ordinary migration does not reach the new code. `--copy-storage-all` was not tried under libvirt.
