# A renumbered portal group locks out a host with a given name

A host does not mount; no data is lost. Open. Found by a tester, in [another fix](address-changes-its-portal-group.md).

**How it showed.** The array admitted just the names that the manual lists, and an address came back with another portal
group tag. Every mount ended with "cannot log in as NAME:path5". A running daemon's log advised a restart, which ended
the mount. Where only `NAME` was admitted the daemon mounted, but commands were refused after its unmount.

**Cause.** Every seat is bound to the old group, where no login can reach to free it. So each session needs a new name.

**Fix.** None, and none was built. The other fix stays, since the bug that it ended lost data. The old name with another
ISID would do on an array that keeps a key for each nexus. But on one that goes by name, its REGISTER admits the old
life's writes, so the array must first be shown to be of the first kind, without a key under that name. That was too
large a change to be sure of. The log now asks for the further names before a restart, and the manual gives their number.

**Test.** `test_a_host_mounts_again_after_its_portal_group_is_renumbered` is expected to fail, and passes with 6366beb.
`test_the_log_says_what_a_restart_at_another_group_needs` fails with the old message.

**Cost.** None.

**Attacks.** None yet.
