# Saved memory, and media that are rewritten

## A snapshot's ticket

Proxmox saves memory, takes the snapshot, and lets the guest run on in the same hold. That hold's ticket is good after the guest's last
write, when the memory is stale, and void after a rollback, when it fits. So only `--unchecked` could load it.

Now a rollback, as its last step, enters a ticket that is made of the snapshot's identity. The next write voids it like any other.
The design had proposed the request's id. But a group shares that, and a received copy has another. The identity stands for the content.
Copying the good list into each row was dropped too: it needs room in the table, and the identity serves a stopped guest's snapshot as well.

A loaded guest with no locks began its hold only at its first write. So it could not migrate with an idle disk, such as its UEFI variables,
for `--from` found no holder. A QEMU with `-loadstate` now begins each hold as it opens the disk.

## A cloud-init image

Proxmox rewrites it in place and then changes the medium. The daemon locks whatever a guest with no locks only reads, as that may be a backing file.

| | |
|---|---|
| Let the guest's own host write any such file | It would unprotect every template. |
| Go by an ISO's label, or by the file's name | The image may be qcow2, and a name is a guess. |
| Rename a copy over it at each activation | Proxmox activates often, also when it changes nothing. |
| An attribute that the manager sets | Chosen. It costs one read as such a file is locked. |

## Recovery by HA

Nothing was needed. Tickets had already replaced the rule that hampered a recovered guest, and a test now shows that.
