# A stalled `format` or `qualify` wrote over a volume that was made meanwhile

Fixed, unless that volume has timed fencing. Found by the tester of the operator's tools.

**How it showed.** The command found the LUN blank, and stalled. Another machine formatted, mounted and fsynced. The first then
overwrote 2 MiB of data, or with `--skip-qualify` the whole volume.

**Cause.** It looked once, and then registered a key, which lets it in under anybody's reservation.

**Fix.** Whenever `qualify` has registered it reads the keys, and takes its own back if one is no trial's. After each check it
looks at the keys and at sector 0 again, and stops if they have changed; it restores nothing over another's volume. `format` stops
if, once it has reserved the LUN, that has a key which it had not at first. Unless `--new-lun` is given, it also stops if sector 0
has changed. From then on another format has to preempt it. A volume with timed fencing has no reservation, so nothing can stop a
write that was already on its way, nor those that follow before the next look.

**Test.** `Qualify.LeavesAloneAVolumeThatIsMadeWhileItIsStalled` and `Reformat.SparesAVolumeThatIsMadeWhileItIsStalled`. Without
the fix the volume is overwritten. What stays open is `test_a_stalled_format_spares_a_volume_with_timed_fencing`.

**Cost.** A few more small commands. A foreign key that appears during `qualify` ends it with an error.

**Attacks.** The first case is gone, and both tests fail with the fix taken out. Plain and forced formats still work with both
kinds of fencing, and from timed fencing to reservations.
