# A repair opened a closed root directory to everybody

Users could reach files that its mode had kept from them. **Fixed.** Found by a tester of the operator's tools.

**How it showed.** The inode of a root directory with mode 0700 was wiped. It came back with 0755, and the plan did not say so.

**Cause.** The repair gave it the mode of a new volume.

**Fix.** It gets 0700, like any other directory, and the plan says so.

**Test.** `test_a_closed_root_directory_stays_closed`. Without the fix the mode is 0755.

**Cost.** After such a repair only root can reach the images, until the operator sets the mode.

**Attacks.** The first case was run again. Random damage that took the root's inode gave a volume that root could use. A guest that is not root was not tried.
