# A daemon that found no keeper needed its System V memory

Broken: guests on sockets outlive a stop and a start. Fixed, at the second attempt. Found by an attack on [the fix before](witness-dies-with-the-daemon.md).

**How it showed.** With the segment gone, the next daemon wiped the run directory, and no guest went on.

**Cause.** An older copy of the directory could have had old writes sent again, so one that nothing dated had to be refused.

**Fix.** Once the directory [held no writes](../write-through.md), one that nothing dated was believed. That [lost data](old-directory-hides-a-rollback.md), which is worse. The spare is now [a file in `/dev/atsfs`](../tickets-on-files.md#the-witness), which no other user can take or remove.

**Test.** `test_a_host_that_can_make_no_system_v_memory_restarts_and_outlasts_a_stop`. Without the fix, the log says that no guest goes on.

**Cost.** None.

**Attacks.** On the fix that was undone: an old, an empty and a partly new run directory undid no write. With no witness, an old one let a guest go on with all its writes. With the LUN rolled back too, the guest read what it had overwritten and fsynced, where the version before refused it.
After an upgrade by a stop and a start the data was whole, and no guest of the older version was served.
