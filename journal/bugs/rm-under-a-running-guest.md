# `rm` deletes a running guest's disk on its own host

Broken: that a guest's disk is kept for it. Fixed.

**How it showed.** Every other host refused. On its own, the guest ran on, and its disk or template was freed when it ended.

**Cause.** A removal needs the lease, which the guest's host has already.

**Fix.** A removal, or a rename over the file, gives `EBUSY` while a guest of this host has a lease on it. It first waits 2 s, since the kernel
reports a close late. The guest itself may remove the file, as QEMU does with the overlay of `-snapshot`.

**Test.** `test_a_running_guests_disk_and_template_are_not_removed_on_its_own_host`, and the mutation `running_guests_file_is_not_removed`.
