# `format` destroyed a volume whose start was wiped, with no `--force`

Fixed. Found by the review of c8361e0.

**How it showed.** After a stray `dd` over the first 2 MiB, which a saved superblock and a repair would mend, `format` went ahead.

**Cause.** It judged by the first and the last MiB alone.

**Fix.** Without `--force` it refuses a LUN that atsfs has reserved. A volume with timed fencing, or a copy, has no reservation,
so it also reads one sector of each MiB that the new tables would take, and refuses at any intact record. A volume of a few dozen
files could lie between those sectors, so it reads the first sector of its own table of regions too, and one of each 64 KiB in the
first 64 MiB, since every table begins at such a sector. That still misses one whose journals are larger, and not the new
volume's size. To read so closely throughout would take over 100,000 commands on a large LUN.

**Test.** `test_a_volume_whose_start_is_wiped_is_formatted_only_by_force` and `RemainsOfAVolume.AreFoundHoweverFewItsFiles`.
Without the fix the format succeeds.

**Cost.** One small read for each MiB of metadata, and 1,000 more. A format that was cut off needs `--force --skip-qualify` to be run again.

**Attacks.** The first case was run again, and is gone. Both variants of the test fail with the programs of c8361e0.
