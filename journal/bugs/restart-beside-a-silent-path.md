# A restart beside a silent kernel path left the host with no daemon

Partly fixed: `atsfs restart` refuses. Open for a crash or a signal. Found by the review of c8361e0.

**How it showed.** One of two paths was silent with its link up. `atsfs restart` was accepted, and guests and heartbeat
stood for 98 s.

**Cause.** A thread cannot leave SG_IO, and a process keeps its locks until its last thread has ended. The daemon
nearly always has a probe on such a path.

**Fix.** `atsfs restart` refuses if for a second the kernel has a call for a path that is down. It cannot tell in the
first 5 s of a silence. To mend the rest, SG_IO would have to be called by another process than the daemon, one for each
path, which holds that path's lock. That was not tried.

**Test.** `test_a_restart_is_refused_beside_a_silent_path`; without the fix the restart is allowed.
`test_a_restart_beside_a_silent_path_is_quick` shows what is open.

**Cost.** An upgrade waits until the path is mended or logged out, and on a kernel device until a stall has ended.

**Attacks.** No false refusal was found under load: with both paths up, one on standby, one cut off past its
`replacement_timeout`, or one deleted. A restart beside the one that was cut off took 3 s.
