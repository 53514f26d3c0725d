# A repair refused for want of room for lost+found

If no host could mount to make room, the volume stayed unusable. **Fixed.** Found by a tester of the operator's tools.

**How it showed.** A user filled the file table, or made all 246 names from `lost+found` on. Then the superblock and a root page were wiped, or the first page of the file table.

**Cause.** The repair needed a new directory, with one of those names.

**Fix.** After three `+` the name gains a number, and there are more numbers than files. With no index left, the file goes into the root directory
as `lost+found-INDEX-NAME`, owned by root and closed to others. Exports know that form too.

**Test.** `test_a_full_file_table_does_not_block_a_repair` and `test_nor_do_files_that_have_the_names_of_its_directory`. Without the fix the repair refuses.

**Cost.** Such a file loses its owner and mode, and a user who may write the root directory can rename it. An older daemon's exports do not know the form.

**Attacks.** An export from before the repair let nobody open `/lost+found-INDEX-NAME`, and served the image once it was moved back. A new export of that name served it. That was a file export; a socket was not tried.
