# An append that a restart or a fence had cut off landed on another

An acknowledged append was lost. Fixed. Found by `test_random_calls_agree_with_a_model`, in a whole run, and once in eight repeats. The held append was
found by a tester.

**How it showed.** Four descriptors appended through the mount and a file export while the daemon was killed and started again. One record was missing.
After the first fix, two appends that waited under `--hold` in two exports still landed on each other, if the daemon was restarted before the resume.

**Cause.** A write that had been admitted was not judged again when it was repeated. But since the size follows the data, the place of an append is kept only
while it is under way. The same end was given to an append through the other inode, and then the first was made there too.

**Fix.** Writes that were admitted and may be repeated are listed (`src/fuse/admitted_writes.h`). Before any change to a file, each that does not begin inside it
loses its admission, in its own note, so no later daemon gives that back. It is then judged as if it were new.

The first fix had the repeated write decide, by the size at which its daemon had judged the file's first write. That missed a held write, and a second restart.
It also refused a plain write across the end with `EINTR`, which says that nothing was done, although its first part may have landed.

**Test.** `test_held_appends_do_not_land_on_each_other` and `test_a_restart_does_not_refuse_a_write_that_may_have_begun` fail with the first fix alone.
`Records.AnAppendThatHasLostItsPlaceIsNotGivenItBackByALaterDaemon` has two restarts. `test_no_append_of_a_crowd_is_lost_in_a_restart` is a race: with no fix,
two of its four seeds failed.

**Cost.** Such an append, or a write past the end of an old inode, may get `EINTR` or `EBUSY` as it would have without the restart.

**Attacks.** A tester broke the first fix, as above. On the second, an append that waited for its record landed once and in its place after a kill, after a restart,
and when held through an eviction, in one run of each. Two appends at once were tried only by the tests above.
