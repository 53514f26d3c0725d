# Tables of Parallels images, and of qcow2 with an unreadable header, could be torn

**Found by.** [Tracing QEMU](../qcow2-tables.md). It was known issue L148.

**Cause.** Parallels was not followed. And after 10 s a header that could not be read was taken for a raw disk's, although the array may read it again later.

**Fix.** A Parallels header makes its table compared. While a header cannot be read every write is compared, and the read is tried again each 10 s.

**Cost.** A raw guest whose first sector is unreadable writes several times more slowly, until that sector is rewritten.

**Test.** The scenarios `the_table_of_a_parallels_image_is_not_torn` and `an_unreadable_qcow2_header_leaves_no_table_exposed`.
