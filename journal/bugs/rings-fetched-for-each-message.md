# Many rings lengthened a switchover

Broken: the downtime of a migration. Fixed. Found by a tester. It came with [the fix for punched rings](punched-ring.md).

**How it showed.** On a busy machine 64 idle rings took 94 ms to stop, in place of 6, and 255 took 10 s to start.

**Cause.** Each message fetched every ring from its worker, and each ring has messages of its own.

**Fix.** A message about one ring fetches only that one.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_message_for_one_ring_leaves_the_others_on_their_worker` counts the
worker's wake-ups, which are too many without the fix.

**Cost.** The other rings go on taking requests while one stops. On a full volume a write that they take meanwhile fails at
once, as those that were already waiting do.

**Attacks.** Its test passes, and counts 2,496 sleeps without the fix. The change was read. No migration was timed.
