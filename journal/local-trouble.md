# Nothing local takes a host down

**The problem.** One thread keeps a host's heartbeat, and we had only kept the *array* from blocking it. An outside
reviewer stopped it from the inside: an export's unprivileged owner for 25 s, which got the host taken over, and a killed
QEMU for 57 to 100 ms for each GiB of its memory. A full pipe on stderr would have done the same.

## Letting go of a stranger's things

We had a list of descriptors that are safe to close: memory, eventfds and Unix sockets. It was wrong twice. The last
reference to a memory file frees all of it, and a Unix socket closes whatever is queued in it, such as a TCP socket that lingers.
So there is no list now: all that came from a front end goes to that export's `Disposal`.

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

Two more come from reading the kernel, and have no test. Linux 6.1 collects sockets that any user has left in a cycle
inside whoever next closes a Unix socket, so the control socket's connections go to a `Disposal` too. And one `munmap`
holds up every thread that maps memory, so it goes in steps of 128 MiB.

**What remains.** The daemon's thread still touches guest memory, so a page that is swapped out makes it wait for that page.

## The log

spdlog's asynchronous logger does the work, with 1,024 lines of room. The oldest are dropped, and the next line says how
many. The price is that a daemon which is killed or aborts may lose its last line or two. An assertion is
printed directly, under an alarm.

## A second mount

The run directory, and so the lock that keeps a second daemon out, was named after the URL's spelling. A second daemon
logged in under the first one's ISID and replaced its key. And a daemon that came back with another list of paths found no exports.

The plan was to name it after the volume's id. But reading that takes a key, and on Linux LIO and on kernel devices a
second key under the same name is exactly what does the harm. So it is named after the LUN's own identity, which INQUIRY gives
to anyone, on a session with a random ISID. For a kernel device, sysfs has it. A volume's clone on another LUN can therefore be
mounted beside it. That the LUN still holds the same volume is checked later, by `Succession`.

## Memory

`mlockall` comes twice: once to read in the program, and then with `MCL_ONFAULT`, so that large sparse mappings cost nothing.
Guests' memory is unlocked again. Under a limit on locked memory we lock nothing, since some later allocation would fail.
