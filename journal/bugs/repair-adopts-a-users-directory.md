# A repair set files aside in a directory that a user had made

That user could read them, or put others in their place. **Fixed.** Found by a tester.

**How it showed.** A user who could write in the volume's root made `lost+found`. A repair moved damaged images there.

**Cause.** The repair took any directory of that name.

**Fix.** It takes only one that is root's and closed to others. Otherwise it adds `+` to the name, as it did if a file had
that.

**Test.** `test_a_repair_sets_nothing_aside_where_a_user_could_reach_it`. Without the fix the file lies in the user's
directory.

**Cost.** If the operator has opened `lost+found` to others, the next repair makes `lost+found+`.

**Attacks.** By reading, an export's check for a file that was set aside knows the longer names too. A user who makes all 246 of them
made the repair refuse: that is [fixed](no-room-for-lost-and-found.md).
