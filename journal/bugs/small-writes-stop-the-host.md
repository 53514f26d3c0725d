# One user's queue of small writes stopped the whole mount

Broken: no user takes an unbounded share of the daemon's time. Fixed. Found by a tester.

**How it showed.** 10,000 queued writes of 512 bytes and 12,000 reads kept the core busy for 100 s.

**Cause.** Each release of the range lock woke every waiter, and each of those searched the whole list. It came to matter when
such writes began to exclude each other.

**Fix.** A request waits behind the latest range in its way, and looks on from there when that is released.

**Test.** `AReleaseWakesOnlyThoseThatMayGoOn`, in `src/map/range_lock_test.cc`, counts the wakings. Its neighbour checks the
order.

**Cost.** None. A request still passes each earlier one once.

**Attacks.** Read for a lost waking and for overtaking, and neither was found. The first case now takes 2.5 s of the daemon's
time, and delays a read of another file by 0.13 s.
