# A starved read held up its host's stop

Broken: a daemon stops promptly. Fixed, by a bound. Found by a tester. It came with [another fix](peer-read-gets-eagain.md).

**How it showed.** One host appended and truncated in a loop. A slow peer's reader survived SIGKILL, and its daemon took 71 s to stop.

**Cause.** The read tried again for the whole patience, which grows with the grace and can pass the unit's limit for a stop.

**Fix.** After its 64 quick attempts it goes on for only 10 s, and once the daemon is stopping it ends after its fourth.

**Test.** `test_a_starved_read_does_not_hold_up_a_stop_for_long`, in `tests/filesystem/test_busy_peers.py`, times out without the first part,
and `test_nor_do_many` without the second.

**Cost.** Such a read gets `EIO` sooner. Until then it still cannot be killed.

**Attacks.** Two testers broke the first part alone: with 256 reads out, each attempt queued behind the others, and a stop gave up after 100 s.
It now takes 1 s.
