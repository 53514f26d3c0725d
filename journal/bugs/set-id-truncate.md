# An ftruncate was made, and failed

Broken: that a descriptor keeps its rights. Fixed, and never released. Found by the tester of the fixes to sizes and rights.

**How it showed.** A user had a writable descriptor of a set-user-id file that its mode did not let it write. Its `ftruncate` cut
the file, and gave `EPERM`.

**Cause.** The kernel clears that bit in the same request, and the daemon judged that by the mode.

**Fix.** A truncate through a descriptor counts as a writer's, and so may clear those bits and no others.

**Test.** In `tests/filesystem/test_rights.py`, `test_a_descriptor_truncates_a_set_user_id_file_whatever_its_mode` gets `EPERM`
without the fix.

**Cost.** None.

**Attacks.** The case that first showed it now succeeds. By reading, the right that it lends clears set-id bits and sets the times to
now, and changes no owner or other bit.
