# One bad page brought back a protection that had ended

An independent test of the mending found it. A peer unprotected an image, wrote it and unmounted. After its lease was mended, every write gave `EPERM`.

**Cause.** The host that had protected it still remembered that, and a memory was believed however old it was.

**Fix.** It does not count if the root page shows a later writer. Asking also for an erased date failed, since that host can write the date again from the same old memory. The case with no write in between has [its own entry](an-unprotect-was-forgotten.md).

**Test.** `test_an_image_that_was_unprotected_and_written_is_not_protected_again`.

**Cost.** None is known, and none was measured.
