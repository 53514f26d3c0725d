# A sync failed for a read, and the next succeeded

A wrong error, with nothing lost. Open. Found by seeds 84012467 and 36003382, in campaigns of new seeds.

**How it showed.** The array failed seven commands of a host in a row. A sync got "cannot read from the LUN", and the next one on that file succeeded. It was not run on real processes.

**Cause.** By reading: after its flush, `Handle::sync` may read the superblock, or else its copy, to see that the host is not fenced. Both reads failed. The flush had not, so nothing marked the file.

**Fix.** None was built. To succeed would vouch for a host that may be fenced, and to fail for good would take a sound disk from its guest. Repeating the read is left to try.

**Test.** `test_a_sync_that_has_saved_its_data_does_not_fail`, which is expected to fail. It is the first seed, so a change of the core's timing can make it miss.
