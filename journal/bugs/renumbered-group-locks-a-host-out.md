# A renumbered portal group locks out a host with a given name

A host does not mount; no data is lost. Fixed, except on arrays other than LIO whose keys go by name (D24). Found by a tester, in [another fix](address-changes-its-portal-group.md).

**How it showed.** The array admitted just the names that the manual lists, and an address came back with another portal
group tag. Every mount ended with "cannot log in as NAME:path5". A running daemon's log advised a restart, which ended
the mount. Where only `NAME` was admitted the daemon mounted, but commands were refused after its unmount.

**Cause.** Every seat is bound to the old group, where no login can reach to free it. So each session needs a new name.

**Fix.** The old name with the new port's ISID is safe unless the array's keys admit a name at every port. A daemon that finds its group changed
[tests that](unrecorded-sessions-were-let-in.md) under `NAME:observer`, and frees those seats if it can. It looks only if the first portal to answer has changed,
so that no restart waits for a dead one. A running daemon still needs a restart or a rejoin to use that path.

**Test.** `tests/storage/test_renumbered_groups.py`. It was not run on LIO. `test_a_host_mounts_again_after_its_portal_group_is_renumbered` shows what is left.

**Cost.** Such a restart makes a few more logins, and waits up to 10 s for each round of them if a portal is dead.

**Attacks.** None yet.
