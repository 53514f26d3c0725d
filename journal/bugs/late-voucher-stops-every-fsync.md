# One late read held up every fsync on its host

Broken: availability. Fixed. Found by a tester. It came with the fix for [a stopped clock](stopped-clock.md).

**How it showed.** The array held the reply to the one read that vouched for a read of a hole. Other files' fsyncs, holes and
seeks waited for over 40 s, although all other commands succeeded.

**Cause.** `HostSession::vouch_for` let one such read be out at a time.

**Fix.** A request waits for another's read for 20 ms, and then sends its own. Beside it: an unmap no longer vouches, since
it may have nothing to send.

**Test.** `test_a_late_read_that_vouches_for_one_request_holds_up_no_other`, in `tests/filesystem/test_stopped_clock.py`,
hangs without the fix. The unmap has no test.

**Cost.** Up to 50 more reads a second while those reads are late.

**Attacks.** Its test was run again, and passes. The code was read for a waiter that starves, and none was found. No new
fault was tried.
