# `format` destroyed a volume whose start was wiped, with no `--force`

Fixed. Found by the review of c8361e0.

**How it showed.** After a stray `dd` over the first 2 MiB, which a saved superblock and a repair would mend, `format` went ahead.

**Cause.** It judged by the first and the last MiB alone.

**Fix.** Without `--force` it refuses a LUN that atsfs has reserved. A volume with timed fencing, or a copy, has no reservation,
so it also reads one sector of each MiB that the new tables would take, and refuses at any intact record. A volume of a few dozen
files could lie between those sectors, so it reads the first sector of its own table of regions too, and one of each 64 KiB in the
first 64 MiB, since every table begins at such a sector. Larger journals are now given room of one of 385 sizes, and it reads the
sector after each. For a volume that 0.2 has made with large journals of an odd size, it then reads a sector of each 192 KiB wherever
tables can lie, as a repair does, but for what GET LBA STATUS calls deallocated.

**Test.** `test_a_volume_whose_start_is_wiped_is_formatted_only_by_force` and `RemainsOfAVolume.AreFoundHoweverFewItsFiles`,
and `test_a_wiped_volume_of_two_files_and_odd_journals_is_not_formatted`, and `test_nor_is_one_that_an_older_atsfs_has_made`. Without the fix the format succeeds.

**Cost.** One small read for each MiB of metadata, and 1,400 more; on a large LUN that is thick, or lacks that command, 700,000 more.
On 200 TiB at 2 ms a command, a format took 42 s instead of 2.4 s. Up to 3% more room for journals. A format that was cut off needs `--force --skip-qualify` to be run again.

**Attacks.** The first case was run again, and is gone. Both variants of the test fail with the programs of c8361e0.
All of 60 wiped volumes with two files and random journals were refused. The programs of 6366beb mount a volume whose room is rounded.
On a LUN of 200 TiB with 2 ms to a command, the full search made a format take 42 s instead of 2.4 s, for 467,000 reads; a thick one needs half as many again. It shows no progress.
On an empty thin LUN it costs 137 commands.
