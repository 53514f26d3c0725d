# A forced format destroyed a volume that was mounted while it waited

Broken: that `format` refuses a LUN on which a host beats. Fixed. Found by a tester.

**How it showed.** A forced format for timed fencing was killed just after it had set its mark. The next one waited 16 s for it. A
host mounted the old volume in that time, and lost what it had fsynced.

**Cause.** The slots were judged before the wait, and only sector 0 was read again. And `qualify --force` looked only for a
change of the mark, so it went on beside a format that had set its mark already.

**Fix.** Once its mark is set, a format reads the slots again. If they differ it puts
the mark back and refuses. A host that joins between that read and the wipe is still fenced. `qualify` takes a LUN with a mark
for one that holds a volume.

**Test.** `test_a_forced_format_spares_a_host_that_mounts_as_it_sets_its_mark` and
`test_a_forced_qualify_leaves_alone_a_lun_that_is_being_formatted`. Without the fix both commands succeed.

**Cost.** One read. After a format that was cut off, the next needs `--skip-qualify` until it has succeeded.

**Attacks.** A forced format was held before its mark landed, while a host mounted and wrote. From timed fencing to timed fencing it
refused. If the old volume or the new had reservations it went on, and the file was lost: with a key and no rival it did not look again. Now it always does.
