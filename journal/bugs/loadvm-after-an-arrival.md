# A `loadvm` that no daemon saw was served on a guest's new host

**Found by.** An independent test of clients.

**How it showed.** A guest on a socket had `savevm`, wrote and migrated. It got `loadvm` while its new daemon and keeper were dead, and its old memory then wrote the disk.

**Cause.** Settled rings were judged only against the last stop on this export, and there had been none.

**Fix.** The first claim counts as a stop: the export records the ticket that the rings came with. That one still passes until the guest has written, since a daemon may die before it marks them as running.

**What remains** is L375, from the same test: a guest that is suspended at both commands. It resets its disk as it suspends, and makes new rings as it wakes. Those carry no ticket, as after a reboot.
QEMU tells a device that is not started of neither command, and the reset has given the rings' memory back to the guest, so no ticket can be left there. Only refusing every reset would catch it. No cure was built.

**If no daemon saw the `savevm` either** (L376), the rings have only a connection's number. Each export counted from 0, so the old export's 1 passed for the new one's.
Now each new guest's first number is random, and rings with an earlier one are refused, whether or not it has written there.
The rings have room for 13 bits, so stale memory still passes by chance: about once in 4,000, and more often after further connections with no write. The test has the same odds.

**Cost.** A number from the same export's last guest, which was surely refused after a write, now has those odds too.

**Test.** `tests/guests/test_loadvm_after_an_arrival.py`.
