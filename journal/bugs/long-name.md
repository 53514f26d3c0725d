# A name of 256 digits opened any file in use

Broken: owners and modes are enforced. Fixed, and never released. Found by the tester of the fixes to sizes and rights.

**How it showed.** A guest with a virtiofs share of one empty directory overwrote another tenant's image. So did root in a chroot.

**Cause.** The child that [takes a false size back](false-size-after-a-resume.md) finds an inode by a name. That was the node's
id, which is easy to guess, and was served to root at any time and in any directory.

**Fix.** The name has over 900 random bits, is new for each child, and is served only in the volume's root while that child lives.
We could not do without it: no notice lowers a size, and no path need lead to an old inode.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_no_name_leads_to_an_inode_but_its_own` finds the file without the
fix.

**Cost.** None.

**Attacks.** The virtiofs guest and the lookup that first showed it no longer reach the image. Reading found no way to learn
the name or to use it later.
