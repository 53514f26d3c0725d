# A sync failed for a read, and the next succeeded

A wrong error, with nothing lost. Fixed. Found by seeds 84012467 and 36003382, in campaigns of new seeds.

**How it showed.** The array failed seven commands of a host in a row. A sync got "cannot read from the LUN", and the next one on that file succeeded. Real processes showed it too, and so did a read of a hole.

**Cause.** By reading: after its flush, `Handle::sync` may read the superblock, or else its copy, to see that the host is not fenced. Both reads failed. The flush had not, so nothing marked the file.

**Fix.** To succeed would vouch for a host that may be fenced, and to fail for good would take a sound disk from its guest. So it reads
up to 17 sectors, each in a page of its own, over 1.2 s. Any other command that succeeds meanwhile counts too. An array that answers none of those still fails the call.

**Test.** `test_a_sync_that_has_saved_its_data_does_not_fail`, and both seeds.
