# Three mishaps of the Proxmox plug-in

An independent test found them before the plug-in was released. `tests/proxmox/test_proxmox_mishaps.py` has each, and fails without its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A free was refused, and the image had lost its snapshots. | They must go before the image, and only the unlink found that it was protected or in use. | The plug-in looks for protection, a holder and readers first. |
| A linked clone had an old template's bytes. | The first clone's snapshot was used for ever, although root can write a template. | A passing snapshot is compared with it at each clone. It is replaced if they differ. |
| A hibernated VM could not wake on a disk that was named for another VM. | The saved memory was looked for in the configuration of the disk's owner. | If the owner does not have the disk, the VM is taken from the ticket's note. |

`atsfs protect` on templates would also have cured the second, but then nobody could customise one.

**Attacks.** The first fix missed a holder on the same node, which it now waits for. The third misses memory on other storage, where no note is made (D100).

**Cost.** None is known, and none was measured.
