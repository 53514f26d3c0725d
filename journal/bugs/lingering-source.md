# A second name shut out a running guest

A guest with no locks got EBUSY. **Fixed.** Found by the review of c8361e0.

**How it showed.** The guest had moved and not written since, its old QEMU still held the lease, and a third host was named.

**Cause.** The second name replaced the one that the guest had yet to use.

**Fix.** Such a name is refused, with the advice to end the old QEMU or to cancel. The host that holds the lease may still give it.
To let the first target in under the second name would also let in one whose migration had failed, in the gap of the second.

**Test.** `test_a_guest_whose_old_source_lingered_can_write_after_a_second_name`, and `a_second_name_waits_for_the_end_of_the_first_source`.

**Cost.** Without locks, a failed migration's name must be cancelled before another host names itself.

**Attacks.** Chains of migrations with no locks, with a guest that wrote nothing on one host, still work. A source that
lingers was tried only by the test.
