# A link in place of an export's socket hung the next restart

Broken: guests go on through a restart. Fixed. Found by the review of c8361e0.

**How it showed.** The owner of the directory linked the socket to the volume. The next daemon waited for itself, and every
guest lost its disks.

**Cause.** The daemon followed links there. It also unlinked, bound and changed owners by a path whose directories a user could
swap.

**Fix.** The directory is opened once, through no link but root's and the daemon's user's, and is used by its descriptor. So is
whatever is found in it. To refuse a stranger's directory would have refused libvirt's.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_link_in_place_of_a_socket_does_not_hang_a_restart` hangs
without the fix, and in `test_a_link_in_place_of_a_sockets_directory_leads_the_daemon_nowhere` a file of root's is removed.

**Cost.** A socket's name may have 82 bytes, and `ss` shows its directory as a descriptor.

**Attacks.** A path through `/proc/PID/root` was followed by the link's text, so the socket was made outside that process's mount
namespace, with no error. Reading found no way to have a stranger's link followed. Both tests fail with the earlier program.
