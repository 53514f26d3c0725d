# A write that waits for space

**Result.** A guest's write gives way while other hosts have the last free space. On a file, QEMU's `pwrite` gets `EINTR` five times a second, and repeats. On a socket the request waits with no buffer.
Neither ever ends in an I/O error. Behind any other program's write, an fsync still waits in the kernel.

**The problem.** The check of the promises saw fsyncs wait for up to 7 s on a full volume. The kernel holds an inode's lock from before a blocking write is sent until it is answered, and an fsync takes that lock before it
sends anything. Once it queues for the lock, so does every later overwrite. On a socket, 8 MiB of waiting writes took all of the disk's buffers. With snapshots any overwrite can need space, so both will be common.

Only an answer frees the kernel's lock, so the options are the answers.

| Option | Verdict |
|---|---|
| Success, with the data kept in memory | No: an answered write is durable. |
| Success, from a reserve of blocks | It only puts the wait off. |
| `ENOSPC` or `EAGAIN` at once | No: a peer's moment of delay would pause guests, or fail them. |
| Have the kernel restart the call | FUSE accepts no such error number. |
| Answer `FSYNC` with `ENOSYS`, so that the kernel sends none | By reading, it takes the lock before it looks at that flag. |
| An inode for each descriptor | QEMU writes and syncs through one. |
| `EINTR` for everybody | No: a shell's `>>` would fail where it now waits. |
| **`EINTR` for QEMU's `pwrite`** | Chosen. |

`aio=native` would hand an `EINTR` to the guest, and a request does not say how it was made. So a child reads `/proc/TID/syscall`, once for each thread that has had to wait. An asynchronous write waits as before, and holds no lock unless it grows the file.

**The search for space must not notice.** It goes on only while a write waits, and refuses only one that has waited throughout. A short deadline for each attempt would let the host's hunger flicker, and never give up. So the
wait in the pool is a task of its own, which the write leaves behind. While that is out, the file's other writes give way at once. When it gives up, after the grace and a minute, they get `ENOSPC`. They used to get `EAGAIN`,
which QEMU by default reports to its guest.

**On a socket** a request that lacks space gives back its buffer and its place, and is copied and tried again every half second. The limit of ten minutes, after which the guest got an error, has gone.

**Cost.** No command. When space comes, a write is up to 0.2 s late on a file, and 0.5 s on a socket.

**Tests.** `tests/filesystem/test_waits_for_space.py`. The old daemon fails those of the fsync and of the socket.
