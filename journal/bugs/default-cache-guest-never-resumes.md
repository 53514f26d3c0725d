# A guest with QEMU's default cache mode could not run after its resume

**Found by.** An independent test of guests.

**How it showed.** `atsfs resume` succeeded, and each `cont` ended in an I/O error again.

**Cause.** After one failed fsync on a descriptor without `O_DIRECT`, QEMU fails every later flush by itself.

**Open,** as known issue D252.

**A failed attempt.** Such a guest's fsync waited for the resume. The mode must come from the open and be saved, since a guest may only have zeroed, or not have written since a restart.
That cured this bug, and was undone. The kernel holds the file's lock during an fsync, so `rm` or `mv` of the image hung its whole directory.
And in a recorded history, a guest that nobody resumed was never answered, although P3 promises it an error.

**Left to try.** Let that fsync succeed, since every answered write is durable. P3 would have to allow that.

**Test.** `test_a_guest_with_qemus_default_cache_goes_on_after_its_resume` is expected to fail.

**Cost.** None is known, and none was measured.
