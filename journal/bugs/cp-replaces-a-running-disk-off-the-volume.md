# `cp --force` replaced a running guest's disk off the volume

Flushed writes went to a file with no name. Fixed. Found by a tester.

**How it showed.** A QEMU with no locks ran on a local file, and `atsfs cp --force` replaced that and exited with 0. By
the code, so it did with a file that got the name while the copy was being synced.

**Cause.** Off the volume only QEMU's lock was looked for. And the last look came before the sync.

**Fix.** It asks the kernel for a read lease, which is refused beside any writer. Where there are no leases it looks
through `/proc`. It looks again after the sync, also that the name still leads to the file that it holds; a name that
was free is not replaced. The lease is not kept, because an open would wait for it and then get the old file. So a
program with no lock can still open the file in the instant before the rename. A last look after the rename finds that,
and `cp` fails and says so. Until that look the old file has a second name, which it then keeps, so nothing that the program writes is
lost. It is not put back, since another may have opened the copy by then. No look sees an `open` that has found the old file
before the rename and is held up inside the kernel until the directory has been synced, nor a writer on another machine.

**Test.** `test_cp_does_not_replace_a_file_off_the_volume_that_is_open_for_writing` and
`test_cp_does_not_replace_a_file_that_comes_while_it_syncs`. Without the fix the file is replaced. In
`test_cp_spares_a_file_off_the_volume_that_is_opened_just_before_the_rename` it is left with no name.

**Cost.** A few system calls, or three walks through `/proc`. [Some filesystems](cp-needs-hard-links.md) let no file be replaced. A copy that is
killed as it ends can leave the old file's second name.

**Attacks.** A writer was refused, as was one with only a mapping. A reader, a copy onto itself and a dangling link were
no obstacle, nor, in 120 copies, a name that had just been made or removed, here or by a peer.
In 1,500 copies beside a program that kept opening the file, it never had one with no name, and two were kept. Racing copies left
no second name behind. With no hard links the refusal comes only after the whole copy has been made.
