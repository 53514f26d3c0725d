# `atsfs cp --force` replaced a running guest's disk

Broken: P1. Fixed. Found by the review of c8361e0; the race by the tester of the operator's tools.

**How it showed.** On the guest's own host the copy succeeded, if the guest took no locks. So it did if a guest with locks
started during the copy's last fsync and rename, or was connected to a socket and had not run yet. The guest's later fsyncs succeeded, into a file with no name.

**Cause.** `cp` looked only for QEMU's lock, and held nothing between that look and its rename.

**Fix.** It holds two locks on the old file until it is replaced: QEMU's against writers, and one of `replacement_byte`, under which
the daemon opens the file for no writer, on the mount or an export. Only then does it ask the daemon for writers, and any refuses it.

**Test.** `test_cp_does_not_replace_an_image_that_is_open_for_writing_with_no_lock` and
`test_no_guest_can_start_while_cp_replaces_its_image` in `tests/operations/test_copy_and_grow.py`. Without the fix the
first copy succeeds, and so does the second's open.

**Cost.** `--force` needs the right to read the old file, and refuses one that is merely open for writing.

**Attacks.** A peer's guest that had only read got `ESTALE`. Two finds: while a reader keeps the replaced file alive, a guest can
start on its idle export, file or socket, and loses all that it flushes; and an open with `O_TRUNC` empties the file before it
gets its `EBUSY`. Both are mended: the first [here](export-opens-a-replaced-image.md), and the truncate now follows the open.
