# Trying to break convoys, writes to clones, and the TPM's return

**Result.** Nothing that came after d2a14340 lost data, answered wrongly or hung a daemon. We found one older way to lose a TPM's saves (L32), and one refusal (D146).

The runs used real daemons of b76093c7 and ca7398d8 on the simulated array. Their scripts were run once, and are not kept.

| What ran | Meanwhile | Outcome |
|---|---|---|
| 490,000 requests on QEMU's sockets, 80 deep, and 84,000 of `qemu-io` on file exports and the mount: writes of 512 bytes to 2 MiB, reads, trims and zeroing. Workers were eager, and free space was dirty. | 450 clonings, up to 5 deep and with deleted origins; snapshots, flattening, truncates, forced unexports, changes of host; 90 kills and restarts, stalls, lost replies, a full volume, quotas, a small map cache, no FUA | Every sector matched a model. |
| 48 runs of `qemu-img bench`, up to 128 deep, on new images and clones, with ordinary workers | In each: a takeover and a resume, a kill, or the array's power cut | All were equal on the peer. |
| 2,400 steps at any alignment on clones of up to 300 GiB: padded series, rollbacks, `diff`, `cp`, `send`, `receive` and `ls --sizes` | 136 kills; killed copies and cut streams | All matched. |
| `SEEK_DATA` on a peer, a snapshot and a clone, after writes to leaves that were known to be blank | Flattening | No data was hidden. |
| Six of `savevm`, each loaded on a peer; five were on clones | A kill in each | The memory was equal. |
| 8,700 reads of a header under libvirtd's name | 478 overwrites and replacements from two hosts | None was older than its open. |
| `--no-old-writes` beside a live owner, and with a recorded portal out of reach | | Both were still refused. |
| Proxmox's listing with a deleted template, a growing disk, and odd bytes in a name | | It was right. |
| Chains of good and failed migrations with a TPM | Restarts, fences, a rollback, an overwrite | Between hosts no count was lost. |

Not tried: kernel paths, a live migration under a deep queue, a real libvirtd or Proxmox, and sanitizers.

## L32: two swtpms of one host

After a migration within a host, with no locks, the source can be given `cont` until the target has written its disk. Its TPM then saved over two counts of the target's, as it does in d2a14340.

Both map one page of the kernel's, and nothing tells the daemon of a store there. `strace` showed the source's WRITE arriving with the target's handle.
It did have the source's process id, and the FSYNC after it had the source's handle. We did not build a refusal on those, since the stale bytes are by then in the target's mapping, and its own `msync` or the kernel can write them.
With an export for each swtpm the source was refused, and every count stayed.

## D146: a second try

A source's TPM takes its state back only when it next saves. Until then nobody holds that, and `atsfs handoff --from` fails.

A wrong guess: we took the same message about a disk for a hold that a restart had lost. A target that has not written takes its disk within 3 s of its source's end, and we had asked sooner.
