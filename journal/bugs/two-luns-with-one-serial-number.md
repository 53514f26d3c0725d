# `qualify` and `format` overwrote a second LUN with the same serial number

P1 was broken. Fixed. Found by the tester of the fixes to sessions and the operator's tools.

**How it showed.** `atsfs qualify EMPTY,OTHER` overwrote a MiB of the volume that was mounted from OTHER.

**Cause.** [The URLs were compared](qualify-writes-to-the-lun-of-its-second-url.md) by INQUIRY alone.

**Fix.** Every path must also show the same keys, or if there are none the same first 64 KiB. Two LUNs that are alike in
all of that, such as two blank ones with one serial number, still pass this comparison.

**Test.** `test_so_are_those_of_two_luns_with_one_serial_number`, also for `--skip-qualify`. Without the fix nothing is
refused.

**Cost.** Four more commands for each further path.

**Attacks.** A second LUN with data from sector 0 was refused. One whose data began at 64 KiB, as that of btrfs does, was
not: `qualify` overwrote 32 MiB of it, 2 times of 2, although it refuses that LUN alone.
That case is fixed too. If the first 64 KiB are zeros, the first and the last MiB are compared, which is all that
`format --skip-qualify` would have asked of that LUN alone. And before the tests write, every path that can read must show
[their tag](two-qualifies-destroy-data.md). That costs a login and 2 MiB of reads for each path. Without it nothing is refused in
`test_qualify_spares_a_second_lun_whose_data_begins_later`.
