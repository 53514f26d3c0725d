# A `loadvm` that no daemon saw was served on a guest's new host

**Found by.** An independent test of clients.

**How it showed.** A guest on a socket had `savevm`, wrote and migrated. It got `loadvm` while its new daemon and keeper were dead, and its old memory then wrote the disk.

**Cause.** Settled rings were judged only against the last stop on this export, and there had been none.

**Fix.** The first claim counts as a stop: the export records the ticket that the rings came with. That one still passes until the guest has written, since a daemon may die before it marks them as running.

**What remains** is L375, from the same test: a guest that is suspended at both commands. It resets its disk as it suspends, and makes new rings as it wakes. Those carry no ticket, as after a reboot.
QEMU tells a device that is not started of neither command, and the reset has given the rings' memory back to the guest, so no ticket can be left there. A new QEMU with `-loadvm` now counts as one that brings memory, which leaves [only the monitor's command](../guests-disks.md#the-monitors-loadvm-on-a-disk-that-has-no-driver).

**If no daemon saw the `savevm` either** (L376), the rings have only a connection's number. Each export counted from 0, so the old export's 1 passed for the new one's.
A random first number left a chance of one in 4,000, since the rings have room for 13 bits.

**The numbers are gone now.** QEMU keeps the table of requests in flight across reconnections, and drops it at a reset, as `loadvm` makes one. A driver makes new rings after any other reset.
So a ring that is marked as running, beside a table that has never been used, has come with loaded memory. The table records that before it is used, so a restart cannot lose it. No chance is left.

**Cost.** A `loadvm` of memory whose `savevm` no daemon saw is refused even if nothing was written between them.

**Test.** `tests/guests/test_loadvm_after_an_arrival.py`.
