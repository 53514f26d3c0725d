# A repair believed tables that had outlived a format

Data was overwritten. Fixed, unless every host slot is lost too. Found by a tester.

**How it showed.** An earlier volume was wiped, and the LUN formatted to another shape. By that volume's superblock,
from the wrong backup, a repair wrote tables over an image.

**Cause.** A few of its records in free blocks were [a majority](repair-believes-another-volumes-superblock.md).

**Fix.** The slots are at one place in every shape, and every format rewrites them. A repair refuses if they have
another volume's records and none of this one's.

**Test.** `test_nor_is_one_whose_tables_have_outlived_a_format` gets no refusal without the fix.
`test_nor_is_it_if_the_slots_are_lost_too` is expected to fail.

**Cost.** If another volume's slots were copied over all of the right ones, they must be zeroed by hand before a repair.

**Attacks.** Its test was run again, and passes. The change was read, and no other damage was tried.
