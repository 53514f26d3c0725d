# A daemon that found no keeper needed its System V memory

Broken: guests on sockets outlive a stop and a start. Fixed. Found by an attack on [the fix before](witness-dies-with-the-daemon.md).

**How it showed.** With the segment gone, the next daemon wiped the run directory, and no guest went on.

**Cause.** An older copy of the directory could have had old writes sent again, so one that nothing dated had to be refused.

**Fix.** The directory [holds no writes any more](../write-through.md). Either witness still dates it. With neither it is believed, and its tokens are checked against the LUN as ever.

**Test.** `test_a_stop_and_a_start_need_no_system_v_memory`. Before, the log said that no guest goes on.

**Cost.** An older copy that is put back while both witnesses are gone is not noticed. If the LUN is rolled back to match, neither is that.

**Attacks.** An old, an empty and a partly new run directory undid no write. With no witness, an old one let a guest go on with all its writes. With the LUN rolled back too, the guest read what it had overwritten and fsynced, where the version before refused it.
After an upgrade by a stop and a start the data was whole, and no guest of the older version was served.
