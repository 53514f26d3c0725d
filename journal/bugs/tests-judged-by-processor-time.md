# Three tests judged by shares of a processor

Broken: the tests, which could fail on a busy machine. Fixed.

**How it showed.** `test_a_dead_guests_memory_is_not_freed_on_the_daemons_own_thread` failed in a whole run of ed8c2640. The test of a crowded file had earlier measured 34%, against a limit of a third.

**Cause.** Each compared two spans of processor time. Such a span grows when other programs share the core or its caches, and the two did not grow alike.

**Fix.** Each now watches what its figure stood for.

| Test | Was | Is |
|---|---|---|
| A dead guest's memory | The daemon's thread takes under half the time that freeing 1 GiB does. | strace shows that this thread neither closes nor unmaps that memory. Without the guard it does. |
| Scrapes that come together | They take under a quarter of the time of single ones. | They get under a quarter as many different snapshots. |
| A user who crowds a file | The daemon's thread is busy for under a third of the time. | The calls wait for turns, and end no sooner than all their turns. A unit test counts the entries that a second's turns allow. Without the guard none waits. |

The third no longer notices if walking one entry becomes slower. That is a matter of speed, and no test here judges speed.

**Cost.** None.
