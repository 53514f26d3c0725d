# A cancel made a daemon of 0.2 name its own host

Other hosts were kept from an image for a minute. **Fixed.** Found by the review of c8361e0.

**How it showed.** The new hook runs `handoff --here --cancel` at each guest's end, also while the daemon is still the old one.

**Cause.** The request was a handoff with one more field, which the old daemon ignored.

**Fix.** It is a command of its own, which an older daemon refuses.

**Test.** `test_the_command_that_gives_a_name_is_not_the_one_that_cancels_it`.

**Cost.** A new command on the control socket.

**Attacks.** A name was cancelled after its target had died, and the guest was then migrated to another host, with locks and
without. It wrote there. Mixed versions were not tried.
