# `atsfs cp --force` dropped an image's owner and mode, and replaced a link

Broken: one tenant cannot read another's image. Fixed. Found by the tester of the operator's tools.

**How it showed.** A tenant's image of mode 600 was restored from a backup of mode 644, and anybody could then read it. If the
destination was a symbolic link, the link was replaced and the image was not, with exit code 0.

**Cause.** The copy is a new file, which inherited only the limit, and took the very name that was given.

**Fix.** It inherits the owner and mode before it gets its name, or fails. The destination is followed.

**Test.** `test_a_restored_image_keeps_its_owner_its_mode_and_its_links` in `tests/operations/test_copy_and_grow.py`. Without the
fix the image is left as it was.

**Cost.** A user other than root cannot replace somebody else's file.

**Attacks.** An image was copied over itself, which works, and over an export's path, which fails and changes nothing. A link
whose image has been deleted is not followed: it is still replaced by a file, with exit code 0.
