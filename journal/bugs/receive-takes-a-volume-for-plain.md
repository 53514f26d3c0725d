# `receive` took an image on a volume for a plain backup

**Found by.** An independent check of recorded requests.

**How it showed.** It refused, with a false reason, if a peer had just resized the image.

**Cause.** The open file was placed by its path in `/proc`, which reads "deleted" once the kernel has a new inode for it.

**Fix.** It is placed by its device number. `cp --force` uses the same test.

**Cost.** None.

**Test.** `test_an_image_that_a_peer_grows_just_before_a_receive_is_still_on_its_volume`.
