# `check` called a damaged copy consistent

A wrong answer, and a fault of [a fix](command-under-a-fenced-name.md). Fixed. Found by the tester of the fixes to
sessions and the operator's tools.

**How it showed.** With only `NAME` admitted, `check` and `ls` of a copy with the same serial number read the mounted
original through its daemon.

**Cause.** Equal answers to INQUIRY were taken for one LUN.

**Fix.** A command reads through the daemon only if each of its URLs has the address, target and LUN number of one of
the daemon's.

**Test.** `test_the_daemon_does_not_answer_for_another_lun_with_its_serial_number`. Without the fix `check` exits with 0
for a blank LUN.

**Cost.** Where no name is free, a command is refused on a portal that the daemon does not use.

**Attacks.** The case that first showed it is now refused. Reading the comparison of URLs found no way round it, and no
other was tried.
