# After an interrupted command, its machine could not mount

A fault of [a fix](two-machines-one-nexus.md). Fixed. Found by the tester of the fixes to sessions and the operator's
tools.

**How it showed.** After `atsfs grow` on a kernel device was interrupted, each mount there was refused as the twin of
`atsfs-tool-021a0b`.

**Cause.** A command joins under a random name, which was taken for another machine's.

**Fix.** A command's slot says nothing of its machine, and so refuses nobody.

**Test.** `test_a_machine_mounts_after_its_command_was_killed`. Without the fix the mount is refused.

**Cost.** A twin is not noticed while all that the other machine runs is a command.

**Attacks.** After an interrupted command its machine mounted at the first attempt, and the twin of a mounted host was
still refused. Nothing was found.
