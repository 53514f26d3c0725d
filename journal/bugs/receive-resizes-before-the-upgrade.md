# Before the upgrade, `receive` could leave zeros at the end

Fixed. It is what remained of [an independent test's find](receive-leaves-the-wrong-size.md).

**How it showed.** After a death in the last writes, the image had one content and the other's size.

**Cause.** Without `dated_sizes`, the size and the content take a write each, and older daemons would misread anything that ties them.

**Fix.** Such a stream is refused until the upgrade. The code that finished or undid a half-made commit has gone.

**Cost.** Backups between volumes stop at an image's first change of size, until the receiving volume is upgraded.

**Test.** `test_a_stream_of_another_size_waits_for_the_upgrade`.
