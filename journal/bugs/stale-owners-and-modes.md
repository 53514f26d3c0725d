# A former owner could chmod an image, and a stranger open a busy one

Broken: owners and modes are enforced. Fixed. Found by the review of c8361e0.

**How it showed.** Root gave an image to another tenant, on another host or beside its file export. The former owner made it 0666, and read
and overwrote it. And while a guest wrote, a stranger went on opening an image for seconds after a `chmod 600`.

**Cause.** Only the kernel judged. For `chmod` and `utimes` it goes by the owner that it last heard of. For an open it asks first, but drops
any answer that a write has crossed.

**Fix.** The daemon judges every call too, by Linux's rules (`src/base/caller.h`). A change of owner, mode or times is judged inside its
compare-and-write; an unlink or a rename while its names are locked; and a lookup, open, truncate by path, create, link or use of an extended
attribute by the inode as just read. Groups and capabilities come from `/proc`, only where the answer depends on them. A capability counts
only for files whose owners are mapped in the caller's user namespace. Root is not judged.

The kernel still judges first. So on a busy image it can refuse, by the old mode, a call that the new one allows.

**Test.** `tests/filesystem/test_rights.py`, as an unprivileged user. One test switches the kernel's judging off, and compares the daemon's
with ext4's. Without the guard `daemon_judges_rights` the former owner's calls succeed.

**Cost.** For a user other than root, one more read of the LUN for each step of a path, open and truncate, and one or two for an unlink or a
rename. A caller that the daemon cannot see in `/proc`, as from outside its PID namespace, [has no capabilities](lost-groups.md).

**Attacks.** No way was found to gain a right. An ordinary user's tar, rsync, git, SQLite and `qemu-img` did as on a local
filesystem, and libvirt's 16 tests passed. Three things that had worked were refused: a supplementary group's open, with the daemon
in a PID namespace; its `access` in a set-user-id program; and an `ftruncate` of a set-user-id file through a passed descriptor,
which was made all the same.
All three are fixed: see [the groups](lost-groups.md) and [the truncate](set-id-truncate.md).
