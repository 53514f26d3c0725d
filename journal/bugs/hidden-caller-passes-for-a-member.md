# A caller that the daemon could not see passed for a member of any group

Broken: that modes hold whichever host changed them. Fixed.

**How it showed.** Only by reading. With the daemon in a PID namespace of its own, a stranger could get what a new mode gives the group, just after a `chmod`.

**Cause.** The request has no process id then, so the daemon left groups to the kernel, which may judge by an old mode.

**Fix.** Such a caller has only the user and group in its request, and the log says why it was refused. To refuse it everything would be as safe, but would also
stop a QEMU that owns its images. Its capabilities cannot be known, and go on counting for nothing.

**Test.** `test_a_hidden_caller_has_only_the_rights_that_its_request_shows`.
