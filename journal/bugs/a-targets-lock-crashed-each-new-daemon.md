# A target's lock crashed each new daemon after a takeover

Broken: progress and P9. Fixed. **Found by** `test_file_exports_under_random_faults[outages]`, in 1 of 10 runs.

**How it showed.** A host was killed under its keeper and taken over. The next 16 daemons each died of SIGSEGV within a second, over the same
inherited lock request. Then that request was failed, and the host went on. A write had waited 31 s.

**Cause.** A daemon that starts after a takeover keeps the open files suspended, and reads nothing of them. A migration's target
locked byte 100 through such a descriptor, and a ticket had been left for it. To see whether that ticket was outdated, the daemon looked at the file's root page, which was not there.

**Fix.** With nothing read, the ticket is kept. That grants nothing: the lock fails with `EIO`, and the resume and the first hold judge the guest as they do any other.

**Elsewhere.** The other readers of an image's root page come after an open, a lease or a test for suspension, by reading. A random sweep sent 46 kinds of call and 6 commands to 288 such
descriptors, on the mount and on file exports. No daemon died.

**Test.** `test_a_target_with_a_ticket_locks_a_file_that_waits_for_a_resume`. Without the fix the daemon dies every time.

**Cost.** None is known.
