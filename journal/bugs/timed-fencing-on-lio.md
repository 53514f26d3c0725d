# Timed fencing let stock LIO pass, and corrupt the volume

**Found by.** An independent trial of open-source targets.

**How it showed.** After LUNs were added to the target, two hosts both won 4 to 13 of 300 exclusive creates.

**Cause.** LIO's own backstores lose the atomicity of COMPARE AND WRITE once they have refused one, and any notice is a refusal. Only the fencing
checks had a command refused, and `--fencing timed` skipped them.

**Fix.** With timed fencing, `qualify` resets the LUN, lets each racer meet the notice, and races again. So such a LUN must now take a reset. It also
refuses by name: LIO's vendor or NAA company, and any product but tcmu-runner's. On such a LUN a joiner treats every host as a namesake, and so
waits for a silent one's takeover or is refused. A restart goes on, with a warning, and `status` is critical.

**What was rejected.** To record in the volume that the race was passed would spare a LIO that has the fix. But LIO's revision does not change with
the kernel, so the record could outlive the fix, and such a LIO can have reservations. To race at each mount would itself break the LUN.

**What remains.** Hosts that were mounted stay so. Two that mount at the same moment rely on the broken command to see each other.

**Test.** `test_a_timed_volume_on_lios_own_backstore_admits_one_host`, `test_timed_fencing_is_no_way_round_that_race`,
`Qualify.FindsWhatANoticeDoesToCompareAndWriteUnderTimedFencing`.
