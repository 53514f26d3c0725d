# QEMU dropped a qcow2 disk when its host was fenced in a switchover

**Found** by [the campaign of migrations](../ticket-campaign.md), within its first 300.

**Cause.** With `auto-read-only`, as under libvirt, a source opens its image again to give it up. The host was taken over just then, so that
open failed, and so did the migration. QEMU takes a qcow2 image back by closing it and reading its header again. That read got EIO, and
QEMU then drops the image's driver for good. `atsfs resume` succeeded, but the guest got I/O errors, even with `werror=stop`.

**Options.** To let the open succeed would only move the failure to the next call. To answer the read would show a fenced guest another
host's bytes. To hold all of a guest's requests is `--hold`, which ends P3's errors for everybody.

**Fix.** A guest's read at offset 0 waits for the resume, if the file begins as qcow2 does. It fails once the guest is refused or killed.
The daemon looks at the file only after the failure, so it keeps no state. `tests/guests/test_fenced_switchovers.py` failed before the fix, on the mount and on a file export.

**What remains,** by reading, and with no test:

- A host that takes over 10 s to rejoin cannot look at the file, and the read fails as before.
- A takeover between the header's read and those of the tables still makes QEMU drop the image. On a target that fails the migration,
  and the source can go on if it has not been ended.

A file export with `--hold` has neither gap, and nor has a raw image.
