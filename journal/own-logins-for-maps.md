# A map of iSCSI paths only says where to log in

**Result.** Given a map or a disk whose paths are open-iscsi's, atsfs reads their portals, names and secrets from sysfs and logs in by
itself. Kernel paths stay for Fibre Channel and SAS.

**The problem.** Four ways to lose data had one cause, which is that the kernel owns the session.

| On the kernel's session | On our own |
|---|---|
| A frozen twin's kernel logs in again and sends its queue under the other machine's key | A session sends nothing until it has proved its own key |
| A removed path's write lands under the next path's key | The next login has the same ISID, and ends it |
| A confirmed ABORT TASK is believed | We never send one |
| multipathd registers a `reservation_key` on a path with a fenced host's writes | The kernel's sessions carry no write |

| Option | Against it |
|---|---|
| Mend each on the kernel's paths | [It cannot be done](incurable-on-the-array.md) |
| Refuse such a map, and print its URLs | Every site would have to edit its settings, and copy its CHAP secrets |
| Log in with default names | An array that admits only known names would refuse |
| **Log in with the kernel's name** | LIO must admit more names. Offload cards are not used |

**The kernel's own name is the last resort.** Our first plan used it for the first session, as `--initiator-name` does. But on LIO a key admits every
session of its name. Ours would have admitted an older version's queued writes, and multipathd's would have admitted ours. So the first session tries
`NAME:path1`, and falls back to `NAME` under the same tests as any other.

Three things had worked only through the kernel, and had to be added: mutual CHAP, binding to a network interface, and a portal that turns up late.
A portal that leaves the map is kept, since multipathd removes paths in just the outages that a daemon must outlast.

The tests of kernel paths have only iSCSI to run on, so their emulated hosts set `ATSFS_TEST_KERNEL_PATHS`. It is a variable and no option, so that
no help text or settings file offers it. It is in the release build because those tests and the benchmarks run that. No speed was compared: under emulation the
figures would say little.
