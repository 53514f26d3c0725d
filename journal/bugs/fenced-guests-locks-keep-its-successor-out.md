# A fenced guest's locks kept its successor from migrating to that host

Broken: a rightful target stayed paused. Fixed. The campaign of migrations met it in 2 of 15 journeys.

**Cause.** A guest's locks outlast a fence, so that nobody takes its image on that host before its resume. They also outlasted all hope of that resume.
The guest that had been booted elsewhere then migrated back, got the lease, and its QEMU found the old one's locks. QEMUs that were refused at a `cont` keep none:
twelve such cases were tried first, and all passed.

**Fix.** A QEMU that holds the lease is not shown the locks of a suspended guest whose disk another host has had since. That verdict cannot change, and needs no resume to have been tried.

**Test.** `tests/guests/test_return_beside_a_fenced_guest.py`.

**What remains.** A socket export still yields to the locks of such a guest on a file.
