# `add-path` to a clone fenced the host for good

Half fixed: the host is still fenced, but rejoins. Found by the review of c8361e0.

**How it showed.** A copy of the LUN with the same serial number was accepted, the host was fenced, and each rejoin met
the copy again.

**Cause.** The URL joined the list before the path had been used.

**Fix.** `add-path` waits for the path to come up, and fails without keeping the URL if the host is fenced meanwhile. To
spare the host, a new path would have to be able to lack its witness without ending the others.

**Test.** `test_a_portal_of_a_clone_is_not_kept` sees the command succeed without the fix. Its last line is still
expected to fail.

**Cost.** `add-path` takes up to 20 s if the path does not come up.

**Attacks.** The first case was run again: the host is fenced, rejoins and writes, and nothing reaches the clone.
Nothing else was tried.
