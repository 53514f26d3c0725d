# A test saved its guest before the hook had noted the ticket

`test_hook_exports_a_file_wherever_the_guest_goes` failed once in CI, which kept no log. **So this cause is likely, and not proven.** 24 runs under load all passed.

**Cause.** The test resumes a migrated guest, waits for progress, saves it and restores it. The target's console begins empty, so its first line passed for progress, and the save began 0.07 s after the resume in 3 runs of 3. In two of them the hook had not yet noted the new ticket.
The manual says that such a save is refused. With the hook's follower stopped at the resume, the restore fails: "the image has changed since this guest had it".

**Fix.** The test waits until the domain's XML has the ticket that its guest holds. No check changed.
