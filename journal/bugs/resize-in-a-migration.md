# A socket's guest that is resized while it is stopped in a migration is refused at both ends

Broken: that a guest runs on where it was if its migration fails. Open. Found by a tester of the clients.

**How it showed.** A guest was paused in mid-migration and resized with `truncate`. Both its target and, at `cont`, its source were refused. Nothing that was flushed is lost.

**Cause.** Any stop with the dirty log on may be the switchover, so the export gives the lease up. The resize gets a tenure of its own, and
[the root page does not say what a tenure changed](reservation-refuses-a-new-guest.md).

**Fix.** None was built. To tell changes apart takes a new field there. To keep other writers out after a hand-over, the source would have to tell its target
from them, which takes a name; `atsfs handoff --name-only` keeps out QEMU's tools and third hosts.

**Test.** `test_a_guest_that_is_resized_while_it_is_paused_in_a_migration_keeps_its_disk`, which is expected to fail.

**Cost.** None.

**Attacks.** None: there is no fix to attack.
