# A restart counted as a resume of a socket's guest

A guest that was then paused and migrated lost its disk, after the switchover. **Fixed.** Found by a tester.

**How it showed.** A target started, the source's daemon restarted, and the guest was paused and migrated. The target was
refused, since its source seemed to have been resumed.

**Cause.** The next daemon starts the rings again, and left the note that a guest runs on after a stop. Only a hand-over
excuses that.

**Fix.** Rings that are still marked as running need no note. They get that mark only after a claim, which has left the note
for any earlier stop. A later stop that left the mark can have begun no guest elsewhere, since a target that finds it is
refused.

**Test.** `test_a_restart_is_no_resume_and_hides_none`. Without the fix the rightful target is refused. Its other case
resumes the source after a restart, and the target must be refused.

**Cost.** None.

**Attacks.** The first case passes, after a kill and after a restart. But a tester found a start of the rings that leaves no note, as it
left none before: a paused source that got `cont` while its host was fenced, and was then resumed. Its left-over target was served, and
overwrote what it had fsynced. With `cont` after the resume that target was refused.
