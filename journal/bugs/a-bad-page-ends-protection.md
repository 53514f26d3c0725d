# One bad page ended `atsfs protect`

A review of the known bugs found it. A template was protected on a host that was then unmounted. After its lease was mended, it could be written.

**Cause.** Only the memory of mounted hosts knew of the flag, and a lease that nobody remembered was taken for an empty one.

**Fix.** `protect` first stores a date in the file's attributes, and `unprotect` erases it afterwards. A mender protects the file unless a host has seen a later lease. It costs each command a few round trips.

**Test.** `protection_outlasts_the_only_host_that_knew_of_it`.
