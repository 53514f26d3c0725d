# A mount was refused because its last directory had become another host's

Fixed. Found by a tester.

**How it showed.** A host was unmounted, and another host name mounted the same URL on that directory. The first could then
mount nowhere.

**Cause.** It took any mount of that URL there for its own, between two daemons.

**Fix.** It holds its own lock by then, so a daemon that answers there is another host's. It is still refused while that one has no daemon.

**Test.** `test_a_host_mounts_although_its_last_directory_is_now_another_hosts` is refused without the fix.

**Cost.** One question to that daemon, and up to 10 s if it is stopped.

**Attacks.** Its test fails with the programs of 6366beb. A second mount in the midst of a restart is still refused, and the open file goes on.
