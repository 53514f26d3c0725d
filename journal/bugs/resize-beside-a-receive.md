# A resize beside a receive went by the old size

Fixed. Found by an independent check of the promises, in its record.

**How it showed.** An image of 8 MiB received a stream of 64 MiB while a peer ran `atsfs resize +100M`. Both succeeded, and it ended with 108 MiB.

**Cause.** The resize read the size and the format while the new content was still hidden. Its order waited in the holder, and was carried out after the receive.

**Fix.** Once its stream has arrived, a receive takes the lock by which resizes take turns. If it loses that, by its death or a fence, nothing more is done for it.

**Cost.** One more lock for each receive. A resize waits up to 30 s for it, and is then refused.

**Test.** `test_a_relative_resize_never_adds_to_the_size_from_before_a_receive`. Without the fix the image gets the wrong size.
