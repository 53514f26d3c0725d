# An unmount left blocks both free and in a file

Broken: P2 and P1. Fixed. Found by the review of c8361e0.

**How it showed.** A daemon was stopped with over 3 s of frees to do. It exited with 0. Later another file's fsynced blocks read as the first file's bytes.

**Cause.** The unmount passed over a lease that was just being taken. The tidier went on under it, past the last checkpoint, and the slot said `left`, so nobody replayed the record.

**Fix.** Once an unmount has begun the tidier takes no step, and a writer's lease that is won meanwhile is of no use. And whatever else may slip through:
the slot says `left` only if, with nothing more to be written, the journal's tail is at its end. Otherwise the unmount fails, and a takeover replays the journal.

**Test.** `an_unmount_overtakes_the_freeing_of_a_file`. Without the guard `unmount_ends_all_changes` the slot refuses to leave, and the volume stays consistent.
The guard `unmount_forgets_no_record` takes out the whole fix, and `an_unmount_while_many_files_are_being_freed` then breaks P2.

**Cost.** Frees that were under way are left to a peer's sweep.

**Attacks.** The first case is gone. 27 unmounts on a slow array, just after 70 or 120 deletes and truncates and some beside a peer's restart, all exited with 0 and left the volume consistent.
The scenario is green at c8361e0 in 200 seeds, so it shows the guard at work but not the old loss.
