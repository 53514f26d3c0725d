# The ticket of a guest with no locks outlasted its later writes (L660)

**Found by.** A reading. What a host can know of it is fixed.

**How it showed.** `atsfs ticket` was asked after a `background-snapshot`, the guest wrote on and ended, and that ticket was good.

**Cause.** Such a guest gets a new ticket at a `cont`, and a background snapshot needs none.

**Fix.** The question is the one sign of a save, so it is recorded in the guest's token, and the next change first draws a new ticket.

**Not chosen.** Drawing at once. A guest with a drawn ticket does not let go, so a true save could not be restored while its QEMU was still there.

**What remains** are writes before the question, and `--last`. [No host can know](../what-no-host-can-cure.md#a-background-snapshot-that-is-followed-by-writes) of those.

**Cost.** A migration that names its source's ticket needs `--process`, as it does with locks.

**Test.** `test_the_ticket_of_a_guest_with_no_locks_ends_with_its_next_write`.

## A save that shows

A QEMU with `auto-read-only` opens its disk first to read and then to write, and a true save reverses that. The daemon records the first in that guest's entry, which outlasts a restart.
`atsfs ticket` then refuses while its latest opening can write. It goes by the latest, since the kernel tells of the other's close late. So writes before the question remain only for a guest that has neither locks nor that option.

**Not chosen.** Refusing every guest whose disk is open to write. A plain `-blockdev` could then never get a ticket without `--process`, which checks nothing.

**Test.** `test_nor_for_one_with_no_locks_whose_save_would_show`.
