# Any fault excused a failed snapshot command

A checker was too loose. Found by a review of the checkers.

**How it showed.** By reading. In a recorded history, a command for snapshots could fail with any error if any host had had any fault in the last minute. Runs have a fault every two seconds.

**Cause.** The check did not ask whether that fault could explain that error. The manual says that a command goes on through migrations, takeovers and restarts.

**Fix.** A failure now needs one of four causes. Its own host was killed or fenced. Or the array was full, or was failing commands, during the command, and the error fits that.
Or the refusal says that a disk is still held, and some host was in trouble.

**Test.** `test_the_fault_must_fit_the_error`. The old rule passes its three rows that must be red.

**Cost.** None is known, and none was measured.
