# SCST can deadlock a whole LUN

The defect is SCST's (aa5cc2d), and is open. Every host's I/O stops, a reset of the LUN does not end it, and the target must be restarted.

**How it showed.** With atsfs 0.1, or 0.2 with no workers, it hung in 2 of 6 mounts of 48 hosts. With 0.2's workers, which changed keys five
times a second, it hung within 7 s under eight busy hosts, three times in three. Otherwise 0.2 (029c4ce) passed `qualify` there, and restarts,
takeovers and stalls of 90 s lost nothing.

Today no key changes at rest, but hosts still read the keys, and change them as they join, leave or fail. A write of part of a 4 KiB page, or of
a qcow2 table, is a COMPARE AND WRITE too. Its own host reads none of that page meanwhile, but another host that reads the image may. With four hosts, one of
which mounted in a loop, ed8c2640 hung an emulated SCST in 8 runs of 8, and 801 mounts. With timed fencing 2,528 mounts passed, and with the cure 1,304.

**Cause.** SCST holds new commands back while any PERSISTENT RESERVE IN or OUT runs. A READ that is held so has not yet had its check for
atomicity. A COMPARE AND WRITE of a sector that the READ covers then waits for the READ, and the READ, once let go, waits for the COMPARE AND
WRITE. See `scst_do_check_blocked_dev` in `scst_targ.c`. A read of atsfs's slots and a heartbeat are such a pair.

**To show it without atsfs,** open three iSCSI sessions to a blank LUN. Send on the first a REGISTER AND IGNORE EXISTING KEY with APTPL, at once
on the second a READ (16) of sectors 0 to 7, and at once on the third a COMPARE AND WRITE of sector 1. Wait for the three answers, and repeat,
up to 1,500 times, until one does not come.

**Fix.** With a held command marked as already checked, which is one line in SCST, it did not recur.

**What atsfs does.** It once called SCST fit, with a warning. Now a LUN whose vendor is `SCST_FIO` or `SCST_BIO`, or that is TrueNAS's
`iSCSI Disk`, gets reservations only after `--provoke`, which sends those three commands 1,500 times. That check has met only the simulated array;
a script with three sessions, where the check has two, hung SCST within two rounds.

A volume with timed fencing needs no reservation command, but eight places sent one before they had read the superblock. To teach each was rejected:
the next would forget. An iSCSI path now reads sector 0 before its first such command, and on a timed volume rejects them itself, as an array with no
reservations would. All callers already bore with that. It costs each session one READ.

**Test.** `test_scst_gets_reservations_only_once_it_is_shown_cured`, `test_a_timed_volume_gets_nothing_that_blocks_scst`, `Qualify.ProvokesADeadlockUnderAnyName`.
