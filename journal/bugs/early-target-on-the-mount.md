# On the mount, a target that found its image free is never refused

Broken: that a stale target is refused. Fixed in part. Found by a tester of the clients.

**How it showed.** A target was started before its source, or before a source that had arrived paused was continued. After the migration the
source or another guest wrote and ended. `cont` on the target worked, and overwrote that. QEMU's locks were on.

**Cause.** A target is judged by the tenure during which it opened the image, and there was none. [On a socket](target-before-the-first-claim.md)
the rings say where a guest comes from. On the mount nothing does.

**Fix.** A handle remembers which tenure would begin next. For a QEMU with `-incoming` that found the image free, that one passes for its source's.

Still open: that holder may not be the source. A guest that had arrived paused is migrated on, and then another guest writes and ends. We see an open,
one holder that writes, and a lock, just as for a target that was started before its source, which must run.

**Test.** `test_a_target_that_found_its_image_free_is_refused_after_a_second_holder`, and the test after it for rightful targets. The rest has none: QEMU 7.2 aborts if it is to migrate a guest whose disk is inactive.

**Cost.** A field in a token, and so a new version of the saved state. A rightful target that is started before its source is refused if anything else
takes the image first, as a resize does, or the freeing of discarded blocks. Its source can go on. A restore is refused if its disk is written twice after its QEMU has started.

**Attacks.** The first case passes. With QEMU's locks on, no rightful guest was refused: a start with `-S`, a save and `cont`, restores on either host after discards and changes of attributes, a storage migration by NBD, and a snapshot and a mirror in a QEMU that once had `-incoming`. These used libvirt's steps, but not libvirt. Short random runs of migrations and faults found nothing.
