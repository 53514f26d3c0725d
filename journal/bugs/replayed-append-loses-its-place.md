# An append that a restart had cut off landed on another

An acknowledged append was lost. Fixed, except for held exports. Found by `test_random_calls_agree_with_a_model`, in a whole run, and once in eight repeats.

**How it showed.** Four descriptors appended through the mount and a file export while the daemon was killed and started again. One record was missing.

**Cause.** By reading: a write that one daemon had admitted was not judged again by the next. But since the size follows the data, the place of an append that is
under way is kept only in memory. The next daemon gave the same end to an append through the other inode, and then made the first there too.

**Fix.** An inherited write stays admitted only if it ends within the size at which this daemon judged the file's first write. Otherwise it is judged anew.
Two restarts within the life of one append could still confuse that, by reading.

**Test.** `test_no_append_of_a_crowd_is_lost_in_a_restart`. It is a race: without the fix, two of its four seeds failed.

**Cost.** Such an append, or a write past the end of an old inode, may get `EINTR` or `EBUSY` as it would have without the restart.

**Attacks.** Appends through two exports with `--hold`, with an eviction, a restart and a resume, still landed on each other in 6 files of 12. By reading,
`Connection::hold` zeroes the count by which a write is known to be inherited. That is open, and no fix was tried. No append was seen twice.
