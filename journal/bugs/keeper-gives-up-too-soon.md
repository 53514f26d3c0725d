# The keeper gave up after 20 s

Fixed.

**How it showed.** A daemon that stayed down for 20 s gave every guest of its host errors, although no peer would have taken that host over for two minutes.

**Cause.** We had promised that no call hangs for over 20 s without a daemon.

**Fix.** The promise is now the stale window, and at least 20 s. A wait of two minutes is better than errors for 125 guests. The keeper cannot read the volume, so it goes by the
window that its daemon knew as it started it.

**Test.** `tests/filesystem/test_keepers_patience.py`.

**Cost.** Calls hang for longer if no daemon ever comes, and for six windows if daemons keep coming and failing.
