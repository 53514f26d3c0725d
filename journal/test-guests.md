# Two faults of the emulator that looked like ours

**Result.** Crashes after a migration and a hung disk were faults of QEMU's emulator, and not ours. Test guests avoid them with
8 KiB more memory and room for a second processor. This holds.

## Guests crashed after a migration

**Problem.** The first live migration over our vhost-user server ended in a guest panic: a corrupt
kernel stack.

**Wrong guess.** Our dirty log, which had never met a real QEMU.

**How we knew.** The same guest and load on a plain file in tmpfs, with no atsfs code anywhere, crashed
in its eleventh migration, in the slab allocator.

**Cause, as far as we can tell.** QEMU collects dirty pages by a fast path when a RAM block is a multiple
of 64 pages, and page by page otherwise. As we recall its source, only the slow path makes the emulated
CPU's TLB trap writes again, so on the fast path a page that the guest keeps writing is sent too early and
never again. We did not confirm this in QEMU's code; we tested what it predicts.

| guest memory | plain file | our vhost-user server, over a disk in memory |
|---|---|---|
| 160 MiB | crash in migration 11 | crash in migration 1 |
| 160 MiB + 8 KiB | 60 of 60 right | 60 of 60 right |

**Choice.** `tools/guest.py` adds 8 KiB to every guest's memory. KVM does not use that TLB, so real hosts need nothing.

## A guest's disk hung

**Problem.** In one of the first hundred tests, a guest on an export stopped making progress, with no
fault injected. That is what a lost kick or interrupt looks like, so we suspected our event index.

**How we knew.** 110 repeats of that test's start did not hang, nor did a server that answers at once.
A server that answers at random moments, with an interrupt for each answer, did. Event indexes need a
store-load barrier on both sides, and QEMU before 8.1 leaves the guest's out when the machine can have only
one processor (its commit c914d46d0a, "Do not elide memory barriers for !CF_PARALLEL in system mode").

| QEMU's `-smp` | guests that hung within 60 s |
|---|---|
| `1` | 3 of 4 |
| `1,maxcpus=2` | 0 of 7 |

**Choice.** Test guests always have room for a second processor. KVM is not affected.

## A third, of the guest's shell

`test_an_observer_outlasts_a_path_that_loses_its_key` once waited two minutes for `kill -STOP` to end, and the shell then
answered the next command. The line that marks a command's end was never printed. We infer that SIGCHLD interrupts
the write of busybox's built-in `printf`, which does not try again. In a guest with no atsfs, where each round starts six short sleeps
in the background and then runs five commands, 6 marks were lost in 137 rounds. With `printf` as a process of its own, none was lost in 549.

## Waking instead of booting

Booting costs 3 to 4 s of a core, and the handoff tests need two guests for each of 48
cases. So most tests wake a saved idle guest (`Fleet.wake`). The 20-migration, ext4 and libvirt tests boot.
