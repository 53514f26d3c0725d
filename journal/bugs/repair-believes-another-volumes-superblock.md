# A repair believed another volume's superblock

Every file was lost. Fixed. Found by a tester.

**How it showed.** Sector 0 was restored from a backup of the LUN's previous volume. The repair overwrote every intact
record, and the right copy of the superblock, and said that all was consistent.

**Cause.** A record with another volume's id counts as damaged, however many there are.

**Fix.** A repair refuses unless most of the records in the volume's tables are its own, and also if the superblock's
copy is of another volume whose tables bear that out too. A few foreign records are still mended. So that no old tables
outlive their volume and bear out its superblock, `format --force` zeroes them if they lay elsewhere.

**Test.** `test_the_superblock_of_another_volume_is_not_believed` gets no refusal without the fix.
`test_the_start_of_another_volume_is_mended_by_the_right_superblock` shows that not too much is refused.

**Cost.** A repair reads the tables once more. A volume with no record left in them must be formatted. A format to
another shape zeroes the old tables.

**Attacks.** It refused after each of three changes of shape. It can still be fooled if the earlier volume's superblocks
were wiped before the format, so that its tables stayed: data counts as nobody's, and a few records in free blocks are
then a majority. Such a repair changed up to 6 MiB of an image.
See [the later fix](repair-believes-tables-that-outlived-a-wipe.md).
