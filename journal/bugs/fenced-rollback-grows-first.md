# A fenced rollback hid that it had grown the image

Fixed. An independent check of clients' records found it.

**How it showed.** A peer found the old content at the snapshot's size, and wrote. The repetition then wiped that, or claimed a plain refusal.

**Cause.** A rollback grows the file before it writes the table, and an unchanged table passed for "nothing done".

**Fix.** Such a repetition fails if another tenure has written, or if the grown image is in use, and names both sizes. The growth is still a step of its own: to commit it by the root, as `receive` does, needs a pending branch in the format.

**Cost.** A growing rollback that is cut off twice must be run again.

**Test.** `tests/filesystem/test_rollback_grows_first.py`.
