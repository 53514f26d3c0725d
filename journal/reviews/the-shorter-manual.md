# A reading of the shorter manual

The manual was cut from 71,000 words to 43,000. A model that wrote none of it compared each page with that of d2a14340, and tried the users' pages on three hosts with QEMU 7.2.
It found no fault of the product.

## The promises

No deadline had changed. Two conditions of P4 had become stronger than the code:

| The shorter text | What is true |
|---|---|
| After a handoff, no third host can lock the image against writers. | One can if `--name-only` found nobody writing, as the old text said (`is_kept_from_reader`). |
| No guest that has lost its disk can read it. The old text said that only of handoffs. | That holds for a descriptor that is open for writing. A source with `-drive` reopens its disk read-only at the switchover, and its monitor then read the target's data. `cont` was refused, so the VM saw none of it. With `auto-read-only=off` the read got `EBUSY`. |

The two deadlines had lost one case: a request that is already waiting when the grace ends.

## Other false statements

| The text | What is true | Shown by |
|---|---|---|
| One command snapshots at most 32 images. | `-r` takes more. | 33 files |
| `qemu-img info` costs a stopped guest its resume. | It did for qcow2, and not for raw. | A trial of each |
| `umount` makes the daemon give all back. | Not while another mount namespace has the mount. | `unshare -m` |
| A daemon reads only its own version of the saved state. | It reads 16 and 17. | The code |
| We found nothing on arrays' numbers of keys. | ONTAP's is known. | [The budget of keys](../key-budget.md) |

About fifteen lost facts went back into the manual, and the finer rules of freeing and the states of `atsfs vm list` into the journal.
Messages no longer speak of a named successor. `atsfs resume` still prints `suspended`, which is also its JSON value, so the glossary explains it.

The manual did not get shorter. Most unclear sentences had been cut too far, and needed words back.

## Not tried

libvirt, Proxmox, systemd, kernel paths, CHAP, guests on sockets and repairs of an unmounted LUN were only compared with the old text. The developers' pages
were compared likewise, and only some of their names and numbers were looked up in the code.
