# A verdict binds the guest

**Result.** A guest's new descriptor inherits what its last one knew, and it gets none while that one is suspended or lost. After
a takeover another host's reader counts as a rival, and the libvirt hook fails a migration whose source does not hold the image.
This holds.

## The problem

[The verdict](resume.md) judged descriptors, and an outside attack got round it four ways, three of them with a stock QEMU. QEMU opens its image again at each
end of a migration, and the new descriptor had a clean record. A refused guest was migrated off its host. A guest was started elsewhere on an overlay, which
only reads the image, and the old one was then resumed beneath it. And an export was resumed although its guest's other disk had died with the mount.

## Who is bound

| option | why not |
|---|---|
| every process | a server that reopens its log after a fence would be locked out until it was restarted, and "new opens work" is part of P3 |
| whoever locks byte 101 | Proxmox's QEMU takes no locks |
| whoever opens with `O_DIRECT` | so do databases, and QEMU need not |
| **a process that is named as QEMU, locks byte 100 as only QEMU does, or has an export** | chosen. A name can be faked, but that binds only the faker |

What such a process opens only for writing is a log, and binds nobody.

## What is kept

| option | why not |
|---|---|
| nothing: copy the token of the process's other descriptor, since QEMU opens the new one first | after the loss of the keeper there is no other, and nothing tells an export that its guest had one |
| a list of refusals | a guest that nobody has tried to resume has none, and neither has one whose mount died |
| a token for each guest and file, in the run directory | a second copy to keep in step, with a layout to version |
| **an empty file for each guest and file, until it is closed in good order** | chosen. With a descriptor there is a token to copy; with none, the disk is lost |

It costs a guest one create and one unlink in the run directory for each image, and the array nothing. A process is its id and the number of its pidfd.
The start time in `/proc/PID/stat` would do as well, but reading that takes a reference to the process's memory, and can wait for it. Kernels before 6.9
have no such number, so there we read the start time at an open or a connection, and never to learn whether a process lives. Instead each guest is looked at
every few seconds, long before its id can come round again. At first that waited for a `status`, which could then have told the operator to end a stranger.

We meant to give a suspended guest a suspended descriptor. Failing the open is plainer, and turned out to do more: QEMU then cannot give up its
permission to write, so **the migration fails at its source**. We had believed that nothing at the source could stop one, since QEMU ignores a failed unlock.
It holds only with `auto-read-only`, so the hook is still needed. The first version also crashed QEMU 7.2, which locks byte 201 again after that
failure, runs on although that fails, and asserts at its next write. So a holder of byte 101 gets QEMU's other bytes even while it is suspended.
A raw disk then survives the attempt, and can be resumed. A qcow2 disk does not: QEMU fails to read its header again, and gives it up.

## A reader as a rival

The lease record shows a reader only while it reads. It now also keeps the last one's host and a count, in the compare-and-write that a reader makes anyway.
The last writer's own host is left out, so that a look at the image on the fenced host neither costs the guest its resume nor hides a peer's overlay.
A tenure would not do for the count: a tidier's can overlap a reader, and then become the guest's.

The price is that `qemu-img info` or a backup on another host, between the takeover and the resume, costs the guest its resume. Nothing tells a backup from an overlay.
`qemu-img info` could be told, since it locks bytes 201 and 203 without 100. But it locks nothing on a raw image, `-U` avoids it, and it would take a second kind of reader lease.

On the fenced host itself a waiting guest's locks keep an overlay's QEMU out. An export gives its locks up at the fence, and a review started an overlay there and
resumed the guest beneath it. Such a reader is now refused too. Counting it would have been less code, but then a look at the image would cost the guest its resume.

All that we see of an overlay whose QEMU takes no locks is a read-only open and reads, as of a migration's target or a backup. At first we left it, since counting
such opens seemed to need a compare-and-write at every start of a guest. It does not: the open has read the lease record, and counts only if that shows a writer past its grace, or
one that the sweep has cleared (`is_abandoned`). A backing file under 48 hosts has neither, and pays nothing. `qemu-img` does not count, because Proxmox lists a storage with it,
and nor does a named successor. At first every other QEMU did. But with locks a migration has no name, so its target cost a stalled source its resume merely by starting, as did a backup by `qemu-nbd`.
Neither locks nor reads tell them from an overlay: a target takes no lock until the switchover, and reads a qcow2 image's tables at once. So a QEMU counts only once it has another file open for writing.
An overlay that starts while the guest runs, or within the grace, or on the guest's own host, stays unnoticed.

## The hook does not know the source

libvirt calls no hook on a migration's source, and does not tell the target's which host that is.

| option | why not |
|---|---|
| some live host must hold the image | it may be the one on which the guest was started again. And a migration that copies a disk in has no holder. Kept for a domain with no mark |
| the fenced host marks the image, or aborts the migration | it may be cut off from the array, which is just when it is drained; and an abort races the migration |
| the hook on the target rewrites the domain's XML | it needs the next option too, for a domain's first start |
| **a copy of the hook stays behind, and marks the running domain with its host** | chosen. The mark travels in the migration's XML |

For a moment after its arrival a domain has its last host's mark, and a migration that comes then is refused, and can be tried again.

## Ending a guest

Only when asked, and only if another host has had a disk that the guest held for writing at the fence. A guest that is refused for lost writes may be the
only copy of something, and a source that has let go may be all that is left of a failed migration, so both stay.
