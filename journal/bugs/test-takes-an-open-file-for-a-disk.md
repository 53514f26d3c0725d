# A test took an open file for a disk

Found by CI, where `test_a_dead_hosts_guest_is_started_on_the_disk_that_it_had_last` failed. Under load it failed once in 30 runs.

**How it showed.** The survivor booted the overlay's base.

**Cause.** The test waited until the overlay's name was anywhere in the kept XML. libvirt has QEMU open the overlay before it switches to it, and the hook
lists QEMU's open files in a comment at the XML's end. So the test could go on, and kill the host, while the XML still had the base as its disk.

**Fix.** This test, and the others that wait for a kept XML, look at its elements only. The race also showed a fault of the product's: a recovery
excused a file in that list, although it had since become a disk. That belongs to L170.

**Cost.** None.
