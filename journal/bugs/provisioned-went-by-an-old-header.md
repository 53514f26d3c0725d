# "Provisioned" went by an old qcow2 header

**Found by** an independent test of the operator's tools.

**How it showed.** After a snapshot and a `qemu-img resize` from 10 to 500 GiB, `du` and `status` said 10.

**Cause.** They read the header from plane 0, which keeps what the first snapshot saw. For a clone they read that of its origin.

**Fix.** They read the newest version of the first page that the file sees, through any number of origins.

**Cost.** A few more reads for each file that has snapshots or an origin, unless it is named `.raw`.

**Test.** `test_a_qcow2_header_is_found_in_any_version`.
