# `status` was ok beside a guest that an error had paused

**Found by.** An independent trial of an operator's work.

**Cause.** It counted requests that wait in the daemon. One that fails at a quota or a bad sector waits in QEMU instead.

**Fix.** A guest's failed request counts as waiting until it is repeated with success, or a request succeeds that began 5 s later, or the guest closes the disk. So peers' `status`, `top` and the alert show it, with no new field on the LUN.
To clear it at any success would be wrong, since QEMU finishes its other requests, and flushes, as it pauses.

**What remains.** A restart of the daemon forgot it, which [is cured](restart-forgets-a-paused-guest.md). A guest that was told of the error, and then stays idle, counts too.

**Test.** `test_status_warns_until_a_guest_that_an_error_has_paused_goes_on`.
