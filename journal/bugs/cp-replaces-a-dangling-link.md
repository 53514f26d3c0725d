# `cp --force` replaced a link whose image was gone

The document said that it follows a link. Fixed. Found by a tester of the operator's tools.

**How it showed.** An image was deleted, and restored through a link on the local disk. `cp` exited with 0, and the
image lay where the link had been, off the volume.

**Cause.** A link that led nowhere was replaced on purpose.

**Fix.** It is refused, and the message gives the name to copy to. To follow it would be a guess: the volume may not be
mounted.

**Test.** `test_cp_does_not_replace_a_link_to_an_image_that_is_gone` gets 0 without the fix.

**Cost.** Such a copy must be repeated with the image's own name.

**Attacks.** Only read, and its test run again.
