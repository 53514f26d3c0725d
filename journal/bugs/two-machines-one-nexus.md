# Two hosts with one iSCSI name could not fence each other

P3 was broken. Partly fixed. Found by the review of c8361e0.

**How it showed.** A clone mounted beside its frozen original and took it over. The original woke, and its queued writes
landed under the clone's key.

**Cause.** open-iscsi gives both the same ISIDs, so they are one nexus, and a REGISTER replaced any host's key.

**Fix.** A kernel path that has a key can read. So before it registers, a daemon reads the slots, finds out which key the
path has, and refuses if that is a mounted host's of another name. To refuse afterwards would hide the mistake from the
next attempt. Still open: a twin with the same host name looks just like a reboot, and one that comes after the original's
takeover finds no key.

No fix can close that. The frozen machine's kernel logs in again and sends its queue without asking any program, and the
array admits it under whatever key the nexus has. So the second machine must not register at all. But all that it can
see, on itself and on the LUN, is the same if the first is its own last boot, or a machine that it replaces and that is
off for good; and there it must register, or no host would come back from a power cut. A firmware UUID in the slot would
catch more twins, for a change of the format. It would miss a cloned VM that keeps its UUID, and any twin that comes
after the takeover, and was not built.

**Test.** `test_a_machine_that_the_array_takes_for_another_host_does_not_register` sees the keys change without the fix.
`test_nor_does_one_that_has_that_hosts_name` shows what is open.

**Cost.** A read of 130 KiB for each kernel path that has a key. A machine whose daemon died cannot mount under another
`--host` until the old name has been taken over.

**Attacks.** A clone with another host name is refused. It still mounted, and 6 of 8 fsynced files were overwritten,
once `atsfs status` or `evict` had run on it. One new fault was found: after an interrupted `atsfs grow` on the device,
its own machine was refused.
[`status`](status-lets-a-twin-mount.md) and [`grow`](interrupted-command-blocks-the-mount.md) are mended, and so is `evict`.

**Since then.** On iSCSI this is gone, since atsfs [logs in by itself](../own-logins-for-maps.md).
