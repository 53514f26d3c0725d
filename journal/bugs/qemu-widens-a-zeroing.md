# QEMU widens a zeroing in qcow2, and a move used qcow2

**Found by** an independent check of the promises. A real guest on a qcow2 image read wrong data, and two of its clusters shared one cluster of the file.

The bug is QEMU's. The same load did it on tmpfs, with no atsfs and no fault, and `qemu-io` 7.2 shows it every time:

1. A cluster is written and then zeroed, so it reads as zeros and keeps its space.
2. A write to one part of it is in flight.
3. Another part is zeroed with unmap. QEMU sees that the rest reads as zeros, widens the request to the whole cluster, and frees it.
4. The write is lost, and the freed cluster is given to the next.

`discard=ignore` did not prevent it. We tried no later QEMU. Raw images never showed it. For users' own qcow2 images it is L800 among the known issues.

## What was ours

`atsfs move` gives a running VM a qcow2 overlay, also if its disk is raw. libvirt made that with clusters of 64 KiB, so our command exposed the VM.

The hook now makes the overlay itself, with clusters of 16 KiB and extended L2 entries. A subcluster is then one sector, and no zeroing is widened. Clusters of 4 KiB also passed the script above, but would still widen a zeroing of 512 bytes.

tests/operations/test_moves_overlay.py fails in all three cases with QEMU's default clusters.

Our first version removed the overlay if libvirt's call failed and its XML still named the image. A second reader saw that QEMU may have switched all the same, if libvirtd dies in that call. So the overlay stays, and the next move asks the operator about it.
