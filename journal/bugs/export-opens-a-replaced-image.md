# An export served an image that had been replaced

Broken: P1. Fixed. Found by the tester of the fix to `atsfs cp --force`.

**How it showed.** An image with an idle export was restored while a backup on that host was reading it. A guest that then
started on the export got the old file. Its flushes succeeded, and all was lost when it ended.

**Cause.** An export goes by a file's id, and a file that is deleted on the host that has it open lives on.

**Fix.** An export as a file refuses to open such a file, and one on a socket refuses a guest's first claim of it.

**Test.** `test_the_export_does_not_open_a_replaced_image_that_lives_on_for_a_reader` in `tests/filesystem/test_file_exports.py`, and
`tests/guests/test_replaced_images.py`. Without the fix the open succeeds, and the guest is served.

**Cost.** None.

**Attacks.** The first case is gone, for a file and for a socket. A file export still refused after a restart of the daemon, with
the reader alive.
