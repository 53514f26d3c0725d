# Guests' disks: rules at the point of use, and no declared runs yet

**The problem.** An independent review of the design counted 96 bugs in the rules for guests, and traced most to guesses about what a QEMU is doing.
It proposed that a manager declare each run, and that an undeclared QEMU with no locks be refused. Three new bugs and five known issues were open.

**The choice.** Declared runs were not built. They change every start under libvirt and Proxmox, and all but one of these faults had a cure that needs no knowledge of QEMU's plans.
Each cure judges the request that would do the harm, or writes its fact down first.

| Fault | The rule | What it replaced |
|---|---|---|
| [`cp` on a running disk](bugs/cp-wipes-a-running-disk.md), L377 | A program that is no guest cannot change a file that a guest holds. | Watching for a migration in order to keep tools out |
| [An undone write](bugs/undone-write-hides-a-cont.md) | In any doubt a seek is a `cont`. | A mark that waited for ever |
| [qcow2 on a socket](bugs/socket-serves-a-container.md) | A guest's own header is noted before it is written. | |
| [An unseen `savevm`](bugs/loadvm-after-an-arrival.md), L376 | A running ring beside a new table was loaded. | Random numbers of 13 bits |
| [An overlay with no locks](bugs/overlay-starts-on-a-written-base.md), L9 | It reads only under a lease, or with a good ticket. | Reliance on a header, which now only gives an earlier error |

A `cont` of a guest with no locks is still told only by a seek. Declared runs would not end that, since no manager is asked at a `cont`.

## What is left of L330

Under libvirt each base is compared. A bare QEMU or Proxmox brings only the tickets of the files that it writes, and perhaps none.
The cure is a declared run: a word for each file that an arriving guest only reads, and a refusal without one. Managers would have to give it for every ISO and kernel too, and for a process, since guests that share a template would take each other's words.
The bases are [now in the text of a ticket](bugs/bare-guest-on-a-changed-base.md). That covers an overlay on the same volume, but neither `--last` nor the time between the word and the start.

## QEMU's `background-snapshot`

It saves memory while the guest keeps its disks and its locks. On a file the daemon sees a flush at most, so the guest keeps its ticket, which its end would make good for the old memory.
`atsfs ticket` therefore refuses a guest that still has its lock, unless it is named for a migration. With no locks, or with `--last`, the same calls come from a guest that was truly saved, so the operator's word is all that there is. A write [after the question](bugs/told-ticket-outlasted-writes.md) does void the ticket.

## The monitor's `loadvm` on a disk that has no driver

This is L375. The claim is that no host can know. A second reader found no difference either, but a refusal could narrow it: a host can see whether QEMU has a file open that holds saved memory.

In one history a guest resets its disk, and later sets it up again, as at each boot between the firmware and the kernel. In the other, `loadvm` comes between those two, with memory that was saved during an earlier such gap. The first must be served, and the second refused.

- The messages are the same. QEMU sends a device that is not started nothing for `savevm` or `loadvm`, and both histories drop the table of requests at the guest's own reset.
- The new rings are the same, since the driver zeroes them.
- The rest of memory proves nothing. It is the guest's, which may overwrite, keep or copy any ticket that we left in its old rings. Nor may we write there after the reset.
- No other state of the device is both saved by QEMU and shown to us.
- `savevm` cannot be forbidden alone. Its only blocker that a back end controls, the lack of a dirty log, forbids migration too.

**It assumes** that guests must reboot and migrate, and that the daemon does not read QEMU's monitor or private memory. What it says of QEMU is recalled from 7.2, and agrees with the known test.
