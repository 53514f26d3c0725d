# In a stall, only the disk may wait

**The problem.** The array stalled for 8 s, and a guest flushed and then wrote. Its shell and QEMU's monitor froze for 6.8 s. The disk had `aio=native`, which our manual advised.
The kernel holds a FUSE file's lock throughout an fsync or a discard. The next asynchronous write waits for it inside `io_submit` or `io_uring_enter`, which QEMU's main thread calls.

| Option | Outcome |
|---|---|
| Answer fsync with `ENOSYS`, so that the kernel sends none | An independent trial cured the flush with it, but not a discard. An fsync must also [prove that its host is not fenced](vouched-fsync.md). |
| An I/O thread | The console and `query-status` go on. But on QEMU 7.2, `query-blockstats` got no answer in 10 s of a stall: it takes the lock of that thread's context. Monitoring asks that all day. QEMU 9.0 is said to have dropped that lock, which was not run here. |
| **`aio=threads`, or a socket export** | The statistics are answered too. It is QEMU's and libvirt's default, and the guide now says so. |
| Let the hook change the mode | libvirt takes no XML from a hook at a boot. |

## Who refuses

**libvirt's hook refuses a boot** with `io='native'` or `io='io_uring'` on a volume, unless the disk has an I/O thread and QEMU is 9.0 or later. Nobody gets those modes without asking.
It lets in a guest that was running already: a migration, a restore, a revert and a recovery. To keep a dead host's VM down would cost more than the freeze. No hook sees a hot-plug.

**The plug-in for Proxmox only writes a warning into the task's log.** There `io_uring` is the default, our own example had no I/O thread, and the plug-in cannot tell a start by HA from an operator's. So a refusal would keep such VMs down after a node's death.
The example now has `iothread=1`.

**Test.** `tests/guests/test_only_the_disk_waits.py` waits until the kernel's stacks show each write behind its flush, and then asks the console and the monitor, with the stall still on.
