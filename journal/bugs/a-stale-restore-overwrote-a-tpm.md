# A stale restore overwrote a TPM's state

**Found by** an independent test of clients, as were the two below. None was released.

**How it showed.** A VM with a TPM was saved, booted again, and counted on. The old save was then loaded. Its disk was refused, but its swtpm had put the old state over the new.

**Cause.** An swtpm for which no word had been left counted as one that boots. So not knowing admitted it.

**Fix.** At its open the daemon finds the QEMU at the other end of its sockets. If that is arriving and holds no disk yet, or cannot be seen, the TPM needs a word, and its open fails without one.
An swtpm with no QEMU, such as that of `swtpm_setup`, no longer uses the word up.

**Test.** `test_a_stale_restore_leaves_the_state_of_the_tpm`.

**Attacks.** An abandoned migration left the TPM's word behind, and a stale restore took it. A TPM is now refused while its QEMU has a ticket for none of its disks.
At first one missing ticket was enough, but a reader saw that a backing file never has one.

## A long migration left a TPM dead

The target's swtpm opens its file only at the switchover. After ten minutes its word had lapsed, the migration succeeded, and every save of the TPM failed.
Now a TPM can still take it while a live guest has taken one that was left within 30 s of it, and has yet to arrive. Test: `test_the_word_for_a_tpm_lasts_as_long_as_its_migration`.

## A takeover killed an swtpm on the mount

Between the fence and the resume it touched a page that had expired, and died of `SIGBUS`. Its requests now wait for the resume, as QEMU's read of a qcow2 header does.
Test: `test_a_tpm_on_the_mount_waits_out_a_takeover`.

**Cost.** A migration or a restore needs a word for its TPM's state too.
