# The guide's nightly job could leave its guest frozen

**Found by.** A reading of the job.

**How it showed.** A job that was killed between the freeze and the thaw left the guest unable to write.

**Cause.** The thaw was a trap of the shell, which `SIGKILL` skips.

**Fix.** A process in a session of its own thaws the guest when its pipe from the job closes. If that one is killed too, the next night thaws it.

**Cost.** None.

**Test.** `test_a_job_that_is_killed_thaws_its_guest`.
