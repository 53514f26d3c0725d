# One class for a guest's request

**Result.** `GuestDisk::submit` serves every read, write, zeroing and sync, for the mount and for exports, on the core and on workers.
`ImageQueue` says when a request may start. This holds.

**The problem.** Each front end had its own code to try a worker's `Shortcut`, fall back to the core, pass the new `Shortcut` on, count the
request and cap it. The two had drifted: an export counted each attempt at a request, and the mount each request. Snapshots and a third
front end would have had to be built into both.

## How a worker gets the present Shortcut

| Option | Against it |
|---|---|
| The front end carries it, as before | That was most of what was written twice. |
| One pointer behind a lock | An export's request took no lock for it, and must not now. |
| The request brings it back from the core | The mount answers a small read on the core, to save two crossings, and the kernel may then close the file. So nothing may be touched on the way back. |
| **The core puts it behind a lock, and a worker keeps a copy until the address changes** | A ring that moves to a worker takes its first requests to the core, unless a `Shortcut` is lent already. |

## What stays with a front end

`FrontEnd::serve` wraps the use of the `Handle`, since hooks before and after would not do: an export repeats a request while it waits
for space or a resume, and the mount may refuse a write to an old node. One difference was kept on purpose. A write that has failed
on a worker may have landed. The mount answers with its error, because its handle might lose the lease and be refused. An export's guest
holds the lease, so the core tries again, and can wait for space.

An export's request is now counted once, with all its waits. The flush behind a write-through is part of that write, as it always was on the mount.

## What was not merged

A queue belongs to an image in one front end, and only its caps to the image on the whole host: two guests that read one image must not share a depth.
`FairShare` divides a session between images, and `FairRoom` divides read buffers between users. Both ration what many images share, below
the point where a request has started, so [they stay](floods.md).
