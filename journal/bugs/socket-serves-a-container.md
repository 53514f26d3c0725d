# `export --socket` took a qcow2 file

**Found by.** An independent trial of an operator's jobs.

**How it showed.** The guest got the container as its disk, and its first write to sector 0 destroyed the image.

**Cause.** Nothing looked at the file.

**Fix.** The daemon reads the first sector at the export, and again for each guest that boots, and refuses the signatures that `atsfs resize` knows.
A guest can write any of them into its own raw disk, and must not lose that for it. So before such a write the export sets `user.atsfs.raw`, with which no signature counts. `--raw` sets it by hand.

**Not chosen.** Setting it at each first export: `qemu-img create` over an old image keeps its attributes, and would have passed. Going by the name: a qcow2 file that was copied to `web.raw` is the likeliest mistake.

**Cost.** A read at each export and boot. A header that a guest wrote on the mount or under an older daemon needs `--raw` once, and so does a copy or clone of such a disk.

**Test.** `tests/guests/test_raw_sockets.py`.
