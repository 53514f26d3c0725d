# A command asked for the array's kind under a name that had no key yet

Fixed. Found by an independent test of fencing.

**How it showed.** On an array with one key for a name, the second path's registration was late, and that path answered first. A `format` took the array for one that tells sessions apart, and wrote
under a name that all portals share. It was killed with writes queued, and those landed on the next volume.

**Cause.** [The question](a-commands-writes-were-let-in.md) took every name to have a key that had just been registered. A registration returns once one path has it.

**Fix.** A refusal counts only under a name that READ FULL STATUS lists. If the array lists none, every path must be refused.

**Cost.** On an array that lists no names, a command with a given name and a path down waits 3 s, and then needs the names for each port.

**Test.** `test_a_command_asks_the_array_only_under_a_name_that_has_its_key`. No test has an array that lists no names.
