# Capping an image

**Result.** An image's caps are kept in a `trusted.` attribute. On an export a capped request waits in the guest's ring, and on
the mount a write is made at once and its answer waits. This holds.

**The problem.** Fair shares keep a flood from hurting its neighbours on one host. They do not let an operator sell a guest less, or
calm one that is loading the array for all hosts. QEMU's own throttling does not reach an export. Only the choices in bold were built, so there are no numbers to compare.

## Where the caps are kept

| Option | Against it |
|---|---|
| A field of the inode or the lease | It needs a feature flag, and so an upgrade of every host first. |
| A `user.` attribute, like the exports' notes | The image's owner could remove it, at least through an older daemon. |
| **A `trusted.` attribute** | The kernel keeps it for root under any daemon. But it shares a sector with the owner's attributes, which can leave it no room; the command then says so. |

A daemon reads it beside each open and each guest's claim, in the same round trip. Then it reads it every two seconds, but only for an image whose
count of requests has moved, or that is in debt. So an idle host reads nothing, and a request to an image with no caps costs a look at one flag.

## Where a request waits

| Option | Against it |
|---|---|
| In the `Handle` and the `Shortcut` | One place for both front ends, but a ring cannot stop while a request is running, and a request that goes from a worker to the core would pay twice. |
| Taken from the ring, and let go at a stop | A guest could pass the cap by resetting its device. |
| **In the ring; on the mount, in a line for each file** | A flush that stands behind capped requests in the same ring waits for them. |

A ring's next request cannot be priced before it is taken. So a request goes first and leaves a debt, and its queue takes nothing until
that is paid. This also settles what to do with a request that is larger than the bucket, and queues take turns without knowing of each other.

Workers bring a capped file's requests on the mount to the core, whose one thread is then the highest cap that can be reached.
The mount has no way to leave one file's requests in the kernel, so a write is made at once and [only its answer waits](request-memory.md#the-first-bounds-failed-guests).
At first only appends were treated so, and four capped guests ran the daemon out of room. The buckets of a capped image outlast its last close by a
few seconds, or a caller that opened it for each request would never wait.
