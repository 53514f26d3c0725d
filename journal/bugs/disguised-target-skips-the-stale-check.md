# A target with another executable, or with a passed descriptor, was not checked for a stale guest

Broken: that a guest whose memory is older than its disk never writes to it. Fixed. Found by a tester.

**How it showed.** A stale guest was migrated to a QEMU that had its disk by `-add-fd`, or that Nix had renamed, and overwrote fsynced data.

**Cause.** The check was made only at an open, and only for QEMU's own executable, although a restriction needs only a sign.

**Fix.** If the lease lists any host, `-incoming` on the command line is such a sign, whatever the executable. A process that is first seen at its lock of byte 100 is checked there. QEMU takes that lock only after the switchover, so whether the image was held is judged as of the open. With no locks there is no such lock, and a first write comes too late: the source has ended by then, and its host is struck off. But QEMU seeks to the end of an image as it opens it, and again at the switchover. So a process that is not known as a guest is checked at each such seek, until its host has held the image.

**Test.** `test_a_disguised_target_is_no_way_out_for_a_stale_guest`, where the target ran. The rightful case is `test_but_its_successor_migrates_to_one_while_its_host_is_away`.

**Cost.** A look at the caller's command line for each open of a file whose lease lists a host, and one more read of the lease at a stranger's first lock of byte 100. Likewise a look for each seek to the end of such a file.

**Attacks.** A target with a passed descriptor or another executable was started before its source's host was fenced or stopped, and a peer then wrote.
In all twelve cases, with locks and without, that write stayed. The check at a seek was read, and the tests of live migration and of libvirt pass with it. No new disguise was tried.
