# After an interrupted format, every host needed `--no-old-writes`

Found by reading. A format was killed and run again. On an array that goes by name, no host with a given name could then mount.

**Cause.** The second format found a reservation and no volume, which may be all that is left of one with fenced hosts.

**Fix.** A format puts what it has found into its mark, before it erases anything. The next believes that if no slot shows a life. One that is killed between its reservation and its mark still leaves the doubt.

**Cost.** None.

**Test.** `test_a_format_that_was_cut_off_makes_nobody_vouch`, and the one after it.
