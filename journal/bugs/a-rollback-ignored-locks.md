# A rollback ignored locks

An independent test of snapshots saw an image change under an exclusive `fcntl` lock and under an `flock`. Fixed.

**Cause.** It looked only at leases and at local handles.

**Fix.** It holds exclusive locks of both kinds while it works, and is refused without them.

**Test.** `tests/filesystem/test_commands_once.py`.

**Cost.** A rollback is refused while anybody has a lock on the image.
