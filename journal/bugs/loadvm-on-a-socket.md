# `loadvm` put stale memory on a socket's disk

**Found by.** An independent test of guests.

**How it showed.** After `savevm`, a synced file and `loadvm`, the old memory wrote, and the file was gone. QEMU does not know that the device is a disk.

**Cause.** The rings' ticket was judged only for a guest that had not run on the export.

**Fix.** The export saves the ticket that it gave the rings at their last stop. Rings that bring another are refused, unless that is still good.

**A failed attempt.** That alone trusted that a daemon sees every stop. An independent test killed it and its keeper around either command.
So the export also refuses that ticket once the guest has written under a later one, and running rings where it left settled ones.

**If no daemon sees either command,** the rings have no ticket. That was known issue L251. Running rings now carry the number of their connection, and the export saves the last over which its guest wrote.
Rings from an earlier one are refused. The number has 13 bits, so memory that is a multiple of 8,192 connections old would pass. [An exact rule](loadvm-after-an-arrival.md) has replaced it.

**Cost.** The export's record is saved once more for each connection.

**Test.** `test_loadvm_is_refused_once_the_disk_has_changed`, and the one after it.
