# A restart does not wait for the last daemon's memory

**Result.** A second process shares the daemon's address space and exits after it, so the kernel unmaps the guests' memory in that
process and nobody waits. The pause no longer depends on how much of it the daemon has touched. This holds.

## The problem

The pause grew by 60 to 80 ms for each GiB of guest memory that the daemon had ever read or written. Our benchmark's guests use the
same few buffers, and so never showed it. A real guest's page cache takes the daemon through nearly all of its RAM.

A dying thread leaves its address space first and its descriptors second, and the last to leave tears down the page tables. Three things wait for
that: the keeper for the end of its connection, the next daemon for the host's lock, and systemd for the exit.

## Options

| Option | Against it |
|---|---|
| Unmap before a planned restart | Nothing for a crash. |
| Learn of the death earlier, from robust futexes or `/proc` | A new proof that every thread is dead, with the old sockets and locks still open. And systemd would wait all the same. |
| Drop the guests' page tables every so often | Every request would fault its pages in again, on every ordinary day. |
| Copy through `pread` and `pwrite`, and map only the rings | Two more system calls and a copy for each request, and hugetlbfs cannot be written that way. |
| **Let another process be the last to leave** | One more line in `ps`, with the daemon's command line. |

Only the last was built. It is a `clone` with `CLONE_VM`, which closes every descriptor and waits on a pidfd
of the daemon. It also covers the table of requests, which may hold gigabytes. If somebody kills it, the next restart is as slow as before.

## What was measured

125 exports, each with a test client whose 4 GiB the daemon had written all over. They shared those pages, so only the page tables were
of full size. The array took 200 us, the daemon got SIGKILL, and the machine had a load of 30 to 180 on 32 cores.

| Touched | Runs | Until the daemon has exited | Until the first answer |
|---|---|---|---|
| nothing, before | 3 | 17 to 33 ms | 0.29 to 0.35 s |
| 500 GiB, before | 1 | 37.3 s | 37.7 s |
| nothing | 3 | 5 to 29 ms | 0.29 to 0.37 s |
| 500 GiB, with a pipe (see below) | 4 | 6 to 25 ms | 0.25 to 0.52 s |
| **500 GiB** | 2 | 9 and 10 ms | 0.34 and 0.41 s |

What is left is the start of a daemon with 125 exports, on a machine that was several times overloaded. Some of that was the kernel
doubling our table of descriptors, which waits for an RCU grace period once there are threads. The table is now made large first: the median of 30
alternating restarts fell from 0.27 to 0.22 s, at a load of 48, and the longest stayed at 0.44 s.

**What I got wrong.** The other process first waited for the end of a pipe. But one thread of the daemon has descriptors of its own, and so
may still be on its way out when the pipe ends. Then that thread was the last to leave, in 5 of 112 kills. It also cost a fifth run at 500 GiB its
guests, as far as I can tell: the keeper's 20 s began at once, and the exit for which the test waited came after them. With a pidfd, which waits for every thread, it happened in none of 210 kills.

**The proof that the predecessor is dead is unchanged.** The host's lock is a descriptor, and ends only when the last thread
that has the array's descriptors has left. The other process has none but its pidfd, blocks every signal, and runs five system calls.
The daemon gives the kernel no asynchronous I/O, which would belong to the address space.
