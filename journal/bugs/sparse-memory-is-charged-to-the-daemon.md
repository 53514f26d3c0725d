# A QEMU had its memory charged to the daemon (T4)

Broken: P12. Fixed. Found by an independent test of hostile tenants.

**How it showed.** A QEMU read through its socket into pages that it had never touched, and the daemon grew by as much. With dozens
of sockets it could use up the address space that all guests shared.

**Cause.** The kernel charges a shared page to the cgroup of whoever touches it first.

**Fix.** Each connection has [a process of its own](../tenants-apart.md), which joins the cgroup of whoever connected before it maps
anything. If that cgroup cannot be joined, or that process has ended, the connection is refused unless it is root's. The proxy keeps
the daemon's shelter from the OOM killer, so that a full cgroup ends the QEMU, which frees the pages. A daemon that is not root, cannot
see the QEMU, or has no writable tree of cgroups of version 2, can move nothing, and its cgroup still pays.

**Test.** `tests/storage/test_guests_cgroups.py` runs with and without the fix.

**Cost.** The proxy's time counts against QEMU's limits of CPU. An unprivileged program can no longer connect for a QEMU and then end.
