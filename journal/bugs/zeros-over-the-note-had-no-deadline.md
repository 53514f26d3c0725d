# Zeros over the note of the settings had no deadline (D373)

**Found by.** A reading. No late write was seen to land.

**Cause.** `atsfs upgrade URL --grace` and `--stale-window` work with no slot, and wrote zeros over an unreadable note. With timed fencing only a heartbeat gives a write its deadline, and a format waits only for hosts that have slots. So a command that was paused or cut off could zero 4 KiB of the LUN's next volume. A mounted host's zeros have always had the deadline, and nobody zeroes slots with timed fencing.

**Fix.** The command refuses before it changes anything. Given a mountpoint, it mends the note.

**The other half.** Heartbeats went on beside an unreadable note. They stop if the host's own slot is unreadable, since nothing is mended with timed fencing. That stays open, as a part of D2.

**Cost.** One more read, on a volume with no note.

**Test.** `test_a_command_with_no_slot_writes_no_zeros_with_timed_fencing`.
