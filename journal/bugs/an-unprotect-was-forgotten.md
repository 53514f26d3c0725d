# An `unprotect` was forgotten with its lease (D228)

An independent test of the mending found it. A peer unprotected an image and unmounted. Once the lease was mended, the image was protected again.

**Cause.** The first host's memory was believed. A missing date proved nothing, since it might never have been written, and an old memory could write it again.

**Fix.** The date is written only from a fresh read of the lease, and before the copy of the inode. So a copy with no date shows that there is no protection.

**Test.** `test_an_unprotect_outlasts_its_host_and_its_lease`.

**Cost.** A read of the lease before each such write.
