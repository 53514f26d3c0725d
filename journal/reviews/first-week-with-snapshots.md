# A first week with snapshots

The question was what a hosting company would meet in its first week with snapshots, backups, quotas and `protect`. The reviewer wrote none
of them. Everything ran on real daemons over the simulated SAN, with QEMU 7.2, on a machine at a load of 60 to 170.

## What was wrong

| Finding | What was done |
|---|---|
| `snapshot create -r MOUNTPOINT@NAME` also took `.domains/HOST/*.xml`. A file with a snapshot cannot be replaced or removed, and the hook does both. A rename over the XML and its removal gave `EPERM`. So `vm recover` would have used XML from before a block job, or started a domain that had been shut down. | The walk leaves out the root's `.domains`. The other choice was to let the hook delete snapshots, which would have taken members from a group. |
| `info`, `limit`, `protect`, `handoff` and `export` said that `IMAGE@NAME` had been deleted. `ls` and `du` showed nothing, and succeeded. | They say that it is a snapshot. |
| A snapshot can be deleted under a running guest whose overlay has it as a backing file. Other backing files cannot. | D77. A refusal needs a lease for a snapshot's readers, and they have none. |
| An image of 8 MiB with a snapshot was truncated to 4 MiB and a page on a full volume. Its rollback was then refused. Ten rollbacks of images whose sizes had changed before the volume filled all worked. | D78. The likely cause is that the truncate's clearing beyond the end is put off, and comes before any growth. |
| The manual said that overwrites and discards work on a full volume, and discards at a quota. Under a snapshot a discard of 512 bytes got `ENOSPC`. | The manual was corrected. |
| A full stream that runs out of space leaves an existing image on a volume half written. The message says so, and its snapshots are whole. | The manual says so now. |

Two small things were left. `test -w IMAGE@NAME` is true. A snapshot whose `IMAGE@NAME` is longer than 255 bytes can be taken, but not
read or sent until the image has a shorter name.

## What held

| Trial | Size |
|---|---|
| `tests/operations/chain_campaign.py`: writes, trims, truncates, resizes, snapshots, rollbacks, `diff`, `cp` and chains of streams, from three hosts against a model, with dirty blocks and killed daemons | seeds 1, 2 and 3: 18,816 steps and 378 kills |
| The same steps, with the writer's daemon and keeper killed and the host evicted. Every snapshot was read after each | 2,568 steps and 55 kills, with up to 59 snapshots |
| The same steps on a volume that was refilled before each. What was refused had changed nothing | 225 steps |
| The same steps on files that c9a541fd wrote, after a rolling upgrade. Before it, and beyond 8 TiB, the refusals were clear | 429 steps |
| qcow2 with clusters of 4 KiB, 64 KiB and 2 MiB, and snapshots of its own, rolled back beside a plain copy. `qemu-img check` and `compare` followed each step | 334 steps |
| Names on two hosts, while images were renamed, deleted and made again, and snapshots were made again and hidden by real files | 250 steps |
| Two `receive`s at once onto one name: from two hosts, from one, and onto a plain file. Exactly one won each time | 36 races |
| Saved guests, with locks and without. A rollback or a `receive` voided the ticket. A snapshot, its deletion and a resize did not | 12 cases |
| A protected image, and a template beneath a running QEMU on another host: rollback, resize and `receive` were refused | by hand |
| Quotas with snapshots, users who are not root, odd names, closed pipes and full outputs | by hand |

A rollback in the middle of a live migration was not tried, nor libvirt itself, nor a guest on a socket.

## Three false alarms

- A template was rolled back beneath `qemu-io`. That program lets others write its backing files, and takes no lock against them. QEMU does.
- A killed daemon never came back. The script had a file open on that mount, and its child hung in closing it before the `exec`.
- Seed 2 found a MiB of zeros after a write of 2 MiB. The script had ignored the count. Another host had resized the file, the log had "the end
  of this file has moved" at that moment, and docs/filesystem.md allows a short write then. The script now writes the rest.
