# `atsfs can-migrate` said yes on a fenced host

Broken: a source that does not hold its image is refused. Fixed. Found by the tester of the operator's tools.

**How it showed.** On a fenced host that had not rejoined, on a dead mount, and for a deleted image, it exited with 0 and "it is
not on atsfs". If libvirt's hook marked a domain just then, it let that domain migrate unchecked ever after.

**Cause.** Any failure to follow the path passed for another filesystem. The hook took any failure of `stat` for a missing file.

**Fix.** A path that cannot be followed is a refusal, if it stops in a volume. An export's path stands for its image. The hook skips only
what is missing, and waits with its mark while an image is out of reach.

**Test.** `test_can_migrate_does_not_say_yes_of_an_image_that_it_cannot_look_at` in `tests/filesystem/test_daemon_life.py`.
Without the fix it exits with 0.

**Cost.** None.

**Attacks.** The hook was run by hand, beside the older one. The first fix refused two migrations that it should allow: of a domain whose
disk is on another filesystem where root may not look, and of one on a file export that its metadata does not list. Both are mended.
An export's path stands for the name that its image had at the export. If another file had taken that name, the answer
was that file's. That is mended: after a rename the command refuses, and says why.
