# Pausing a guest on a socket fails its writes that wait for space

Broken: that such writes wait for up to ten minutes. Open. Found by the tester of clients and connectors.

**How it showed.** On a full volume, a pause or a migration gave a Linux guest EIO within seconds, in 3 runs of 3, and its
page cache dropped the data. By reading, adding memory does the same.

**Cause.** `Connection::stop` begins to drain. `wait_for_space` (src/vhost/block_device.cc) then gives up, and `execute`
answers with an error.

**Fix.** None yet. Suggested: at a stop, leave such a request unanswered. For a pause it can stay in the table of requests
in flight, and be repeated at the next start. A migration must wait for it, as with `--hold`, or be refused.

**Test.** `test_a_write_that_waits_for_space_outlasts_a_pause_of_its_guest`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
