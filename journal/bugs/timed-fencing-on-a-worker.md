# With timed fencing, a worker sent the core's large writes

Broken: P3, and the daemon crashed. Fixed. Found by a tester.

**How it showed.** With timed fencing and guests on sockets, the daemon died in `EventLoop::fire_timers` in two of four runs of a minute.

**Cause.** Timed fencing gives no request to a worker. But the core still had a worker carry its own large writes, to share the copying.
Such a write has a deadline, so the worker set one of the core's timers, from the wrong thread. And that timer watched only the core's commands,
so the write could have left the socket after its deadline.

**Fix.** Once a device has deadlines, no command goes by a worker. A connection asserts that.

**Test.** `test_large_writes_with_timed_fencing_stay_on_the_core` in `tests/storage/test_deadlines_and_workers.py`.

**Cost.** With timed fencing one thread copies all large requests.
