# Nothing local takes a host down

**Result.** The thread that keeps the heartbeat closes none of a stranger's descriptors, frees no guest's memory and waits for no
log. Other threads do that, and a separate process, the fd proxy, first inspects each descriptor that an export is sent. This holds.

**The problem.** One thread keeps a host's heartbeat, and we had only kept the *array* from blocking it. An outside
reviewer stopped it from the inside: an export's unprivileged owner for 25 s, which got the host taken over, and a killed
QEMU for 57 to 100 ms for each GiB of its memory. A full pipe on stderr would have done the same.

## Letting go of a stranger's things

We had a list of descriptors that are safe to close: memory, eventfds and Unix sockets. It was wrong twice. The last
reference to a memory file frees all of it, and a Unix socket closes whatever is queued in it, such as a TCP socket that lingers.
So all that came from a front end goes to that export's `BackgroundCloser`.

| Option | Verdict |
|---|---|
| A thread for each close, as we had for unknown kinds | Whoever can block one close can block a thousand. |
| One thread for all | One tenant's blocked close would keep every dead guest's memory for ever. |
| Interrupt the close with a signal | It ends a linger, but not a close on the sender's own FUSE mount. |
| One thread for each export, only while there is work | Chosen. When 64 things wait, that export takes no more messages or connections. |

The first three were argued and not built. On a busy machine, a neighbour's slowest read while a QEMU of 6 GiB was
killed is now 9 ms, and the freeing took 1.5 s of CPU beside it.

Descriptors are closed in more places than `close()`, and a test delivers a lingering socket to each:

- `recvmsg` closes those that do not fit its buffer, so the buffer has room for all 253 that Linux allows.
- It also drops urgent data with its descriptors, unless `SO_OOBINLINE` is set.
- Closing a connection drops those in messages that we never read, also if we turn it away.

Two more come from reading the kernel, and have no test. Early releases of Linux 6.1 collect sockets that any user has left in a cycle
inside whoever next closes a Unix socket, so the control socket's connections go to a `BackgroundCloser` too. And one `munmap`
holds up every thread that maps memory, so it goes in steps of 128 MiB.

## A close that no signal ends

A thread was not enough. Every `close()` of a file on a hung FUSE mount waits for its FLUSH, and not even SIGKILL ends that.
The daemon went on, but it could not *die*: the stuck thread kept its lock, its ports and its keeper's connection, and
its parent never heard of an exit. So the next restart ended every guest. Dropping the last reference to
such a file blocks too, if the mount caches writes, and that may be a message that nobody has read.

| Option | Verdict |
|---|---|
| The keeper does not wait for the old daemon's exit | systemd still does, and the lock is still held. |
| A thread with a table of descriptors of its own | It frees the lock, but the process still never exits. |
| A `vfork()` for each close | The daemon must close its own copy too. And a stuck child keeps every guest's memory mapped. |
| A process that relays each connection | It works, but its death would disconnect every guest. |
| **An fd proxy, which looks first** | Chosen. It holds nothing between jobs, so it may die at any time. |

Only the last was built. The daemon peeks at each piece with no room for descriptors, which says whether there are any. If so, the fd proxy
peeks with room, and the daemon reads them only if all are eventfds, memory, or a back channel that can no longer receive. So a list
of harmless kinds is back, but only of those whose close *ends*. Any other closes the connection. The fd proxy also empties each
connection and listener that we hang up, so the last reference to what was queued is dropped there. At a crash the keeper's copies of those sockets
keep the dying daemon from dropping it.

That left the instant between accepting a connection and storing it, which an owner who keeps calling can make common. So the fd proxy
accepts, and holds its copy until the stored descriptor has been sent. If the daemon hangs up sooner, the fd proxy empties the connection. The keeper could not
accept in its place, since it must never be the one that sticks. A test has strace kill the daemon in that instant.
What remains takes two deaths: the daemon's together with its keeper's, while such a file is unread.

## The kernel's collector of sockets

Could our own `close()` or `sendmsg()` be made to collect a cycle that holds a lingering socket? We tried it on Debian's
6.1.197, with a linger of 4 s. A direct close took 4.11 s. Closing a Unix socket took 0.02 s, and so at most did a send,
with or without a descriptor, while 17,000 were in flight. Each time a kernel worker lingered instead, since that release has the newer collector.
With the older one, as we remember it, a send runs it too, and the daemon's thread sends to QEMU. Debian no longer offers such a kernel, so that is untested.

Guest memory that is swapped out has [an entry of its own](swapped-guests.md).

## The log

spdlog's asynchronous logger does the work, with 1,024 lines of room. The oldest are dropped, and the next line says how
many. The price is that a daemon which is killed or aborts may lose its last line or two. An assertion is
printed directly, under an alarm.

## A second mount

The run directory, and so the lock that keeps a second daemon out, was named after the URL's spelling. A second daemon
logged in under the first one's ISID and replaced its key. And a daemon that came back with another list of paths found no exports.

We had meant to name it after the volume's id. But reading that takes a key, and on Linux LIO and on kernel devices a
second key under the same name is exactly what does the harm. So it is named after the LUN's own identity, which INQUIRY gives
to anyone, on a session with a random ISID. For a kernel device, sysfs has it. A volume's clone on another LUN can therefore be
mounted beside it. That the LUN still holds the same volume is checked later, by `Succession`.

## Memory

`mlockall` comes twice: once to read in the program, and then with `MCL_ONFAULT`, so that large sparse mappings cost nothing.
Guests' memory is unlocked again. Under a limit on locked memory we lock nothing, since some later allocation would fail.
