# A host swept the file table without end

Broken: that an idle volume is nearly silent. Fixed. Found by a tester, in [a fix](host-never-struck-off.md).

**How it showed.** A host held an image on which another had since listed itself for a stopped guest. Once that guest had ended, the
holder read 19 MiB a second, and the other stayed listed.

**Cause.** The sweep saw the entry on the LUN, but the decision to strike it off went by the holder's copy of the lease, which lacked it.
So nothing was written, and the next sweep began at once.

**Fix.** A holder whose copy shows nothing to strike off reads the lease first. And if sweeps keep finding a host that has returned,
the wait between them doubles, up to ten minutes.

**Test.** `test_so_is_one_that_has_listed_itself_on_an_image_that_the_sweeping_host_holds`. Without the fix the host stays listed.
The doubling has no test, since we know of no other way to need it.

**Cost.** One read for each such lease.

**Attacks.** Only by reading, which found nothing.
