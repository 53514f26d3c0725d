# A replayed ftruncate cut a peer's data

Broken: P1 and P3. Fixed. Found by the review of c8361e0.

**How it showed.** An `ftruncate` waited for the array when its daemon died. A peer took the host over, and wrote and
synced 4 MiB. The next daemon cut the file to 1 MiB, and the call succeeded. The kernel's own truncate after a failed
asynchronous write could cut others' appends in the same way, with no takeover.

**Cause.** libfuse strikes the descriptor out of a SETATTR in place, and was given the very buffer that outlives the daemon.
The next daemon saw a `truncate(2)`, and opened a fresh handle. Besides, only `truncate(2)` noted that it had been made, and late. So a
truncate whose daemon died before the answer was made again, over what had been written since.

**Fix.** libfuse gets a copy. Every kind of truncate notes at once that it has been made.

**Test.** `tests/filesystem/test_replayed_requests.py`. Without the fix `test_an_ftruncate_fails_after_a_takeover` sees the call
succeed, and `test_a_truncate_that_was_made_is_not_made_again` finds the file empty.

**Cost.** One small copy for each request that is no read, write or sync.

**Attacks.** Four programs appended, and truncated in all three ways, on the mount and on exports, while their daemon was killed
209 times. Each of 46,000 steps was compared with a model. None failed or differed.
