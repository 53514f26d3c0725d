# An attempt to refute three more proofs

Somebody who wrote none of the code read three proofs of [what no host can cure](../what-no-host-can-cure.md), and the cures that came with them. The experiments used libvirt 9.0 and QEMU 7.2. None of the cures below was built for this review.

| Proof | Verdict |
|---|---|
| A save that has been given a later guest's XML (L370) | **Refuted,** but for saves of ed8c2640 and of a guest that had already given up its disks. |
| A base that no ticket covers (L330) | **Refuted** for `--last` and `--no-media`. For a guest that writes nothing on the volume no host can know, but a refusal exists that costs libvirt and Proxmox no step. |
| A killed command of 3b9bbe59 (L196) | No host can know of the writes, but a host can **refuse** before the harm. It costs some arrays' owners one step, once. |

## L370

Two premises are false, and each was tried.

- **"Only the length is both ours and kept."** A save's header ends in 56 unused bytes. We wrote 16 bytes at offset 76. `save-image-define` kept them, and `virsh restore` accepted the file. They travel with every copy.
- **"To watch libvirt's descriptors would miss a quick save."** A save makes QEMU give up its write lock, and QEMU waits for the daemon's answer. At that call its pipe still leads to `libvirt_iohelper`, whose output is the save.
  With that call held up, we found the file so for a plain save, `--bypass-cache`, a paused guest and `managedsave`.

**The cure.** Before it answers that unlock, the daemon follows QEMU's pipe, through a compressor if there is one, and notes the file. A sparse save is among QEMU's own descriptors. libvirt writes the header again as it finishes, so the stamp comes later:
the hook's `stopped`, or the follower after a snapshot of memory, writes a digest of the mark's tickets and bases into those bytes. A restore of a stamped save must show a mark with that digest. Edits of its own XML pass, and so do copies.

**What is left.** A save has no stamp if ed8c2640 made it, if its guest had given up its disks before, as after a dump, or if the host died just then. Those can keep the test of length, or be refused. Compressed and sparse saves were not tried, and a later libvirt may use those bytes.

## L330

**With `--last` and `--no-media` the histories are not the same.** That guest writes a file on the volume, and its daemon has the list of what it read. The options throw that list away.

- `--no-media` should leave out only what is declared a medium, and not all that no header names. The attribute `user.atsfs.rewritable` is a model. Proxmox's plugin is called for each ISO and cloud-init image, and can declare them.
- For `--last`, one bit can be kept with the ticket: this guest has read a file here that is neither a snapshot nor a medium. It is set before the guest first holds both, and `--last` refuses then. The order of a dying QEMU's closes does not matter to it.

**For a guest that writes nothing there, the two histories do look alike.** But refusing both would not end Proxmox's migrations, since declared media are exempt, and libvirt's hook already judges bases.
So an arriving QEMU that has no word on a volume can be refused its lock on a file that is neither a snapshot nor a medium. A bare guest then needs a word for its base, as it does for its disk, or its ISO must be declared once.
That is a new step for some bare guests. Whether it is worth it is a choice, and should be written down as one.

## L196

The two histories do look alike. But the proof shows only that a host cannot both register and be safe, and it need not register.

- **"No record can be consulted first"** is false. READ KEYS and READ FULL STATUS need no key, this machine's own notes need none, and nor does the operator's word.
- **The refusal.** If `NAME:observer:at-PORT` is refused and the array is not LIO, give `NAME:observer` no key until the operator has admitted that name or given `--no-old-writes` once. The machine notes that word, or that the array's keys are not a whole name's.
  A joiner on such an array may be asked for that word already, but only after its observer has registered.
- **To ask fewer people,** skip it if the array lists no port beyond those at which the observer has just logged in under the older ISIDs. Or let mounted hosts' keys carry a bit for the array's kind.

The cost falls on arrays with a list of names, once for each machine, and on no guest. To decline it for the sake of a release that is no longer supported is a choice too, and not a proof.

## Holes in the cures that came with the proofs

- **One lost login undid the cure of L196.** Any failure of the trial login as `NAME:observer:at-PORT`, but a busy answer, passed for a refusal. On an array that admits that name we dropped that one connection. `check` then registered `NAME:observer`, and 14 old writes landed. With no drop none did.
- **`--last` and `--no-media` missed bases that a header names,** as `file:PATH`, as `json:{...}`, or through a file on other storage. In all six cases the guest ran on a changed base. A plain name was refused.
- **L150, by reading only.** A process whose descriptors the daemon may not read counts as having none, although that daemon is taken to see every process.
- **Sparse saves, by reading only.** We found no way in for a stale guest.
