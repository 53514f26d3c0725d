# The guide's test failed although every step had passed

Broken: the test. Fixed.

**How it showed.** CI failed in `test_an_operator_follows_the_guide`. Its output ended with the verdict of the story's last command, and lacked the consoles that any failed step prints.
After that step come only two assertions: that every block has run, which does not vary from run to run, and that the story took under 1,500 s. The line itself was not kept. Earlier runs had failed that limit at 1,636 and 1,818 s.

**Cause.** The limit measured how fast that machine emulates two whole Debian hosts. The same story has taken 736 s. No document promises such a time.

**Fix.** The stopwatch is gone. Every step and check is as before: each wait still fails after 400 s, and the whole after 3,000 s. The test no longer needs the machine alone, so it runs beside the others.

**Cost.** A guide that becomes slower fails only at those limits. The test prints the time of each step.
