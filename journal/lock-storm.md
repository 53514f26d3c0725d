# A user's share of locks and open files

**Result.** A user other than root has a bounded number of open files and of QEMU's locks, and its lock calls on a crowded file
take turns. A storm of locks then costs a guest about a millisecond, where it used to get the host taken over. This holds.

## The problem

A user who could only read one file opened it 12,000 times and took 3,840 shared locks of QEMU's bytes. Each lock call then walked
every opening, and for each every lock: 62 ms of the core's time. With 128 threads calling, the heartbeat stopped and a peer took the host over in 22 s.
We had bounded a user's locks, but left out QEMU's, since "an open file has only ten of them", and had not bounded open files.
The limit of 4,096 locks on a file was also everybody's, so one user could make a guest's lock of its base image fail.

## Options

With 1,400 openings, 3,760 locks and 128 threads, on a machine with a load of over 100. One run of 12 s each.

| | A call's CPU time | The core's share | A guest's write |
|---|---|---|---|
| Before | 6.7 ms | 96% | 3.8 s at worst |
| One pass over the locks, and limits | 1.3 ms | 95% | median 228 ms |
| And turns of 0.5 us for each lock and opening | the same | 45% | median 1.7 ms |
| **And turns of 2 us** | the same | 17% | median 1.5 ms, 27 ms at worst |

A cheaper call does not help by itself: the kernel has one queue, so a guest waits for every thread of the storm, and a user can have more threads.
To make every call take constant time would need an index by owner, one by opening, and a saved record for each lock. That is
three structures to keep in step for a file that no guest has, and we did not build it.

Turns are booked by the size of the file's tables, and not by a measured time, which a call that waits for the array does not have.
My first guess at the cost of an entry was five times too low.

A waiter first paid for the file's openings each time that it was woken, and every unlock wakes them all: 400 jobs that queued for one `flock`
took 44 s, where they had taken 4. Now one that a lock of this host holds up walks only the locks, and pays only for those.

## What it costs

Nothing for root, for a probe, or for a file with at most 64 locks and openings, which is any guest's own disk. A base image
under 125 guests of one user has about 1,000, so that user can change its locks 500 times a second, after a burst of 100.
A web server that is not root gets `EAGAIN` beyond 2,048 downloads of one file at once.
