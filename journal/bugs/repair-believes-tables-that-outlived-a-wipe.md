# A repair believed tables that had outlived a format

Data was overwritten. Fixed. Found by a tester.

**How it showed.** An earlier volume was wiped, and the LUN formatted to another shape. By that volume's superblock,
from the wrong backup, a repair wrote tables over an image.

**Cause.** A few of its records in free blocks were [a majority](repair-believes-another-volumes-superblock.md).

**Fix.** The slots are at one place in every shape, and every format rewrites them. A repair refuses if they have
another volume's records and none of this one's. If the slots and the superblock's copy are lost too, only clocks could say
which of two volumes is the later. So the repair then reads a sector of each 192 KiB in which any tables can lie, which meets
those of every shape, and refuses at a record of another volume. `--trust-superblock` is the operator's word for it.

**Test.** `test_nor_is_one_whose_tables_have_outlived_a_format` gets no refusal without the fix.
Nor do `test_nor_is_it_if_the_slots_are_lost_too` and `test_the_operator_can_say_which_of_two_volumes_is_the_later`.

**Cost.** If another volume's slots were copied over all of the right ones, they must be zeroed by hand before a repair.
With the slots and the copy lost, up to 800,000 small reads, and the right superblock may be refused too.

**Attacks.** Its test was run again, and passes. The change was read, and no other damage was tried.
On 1 TiB whose first 2 MiB were wiped, the search let the right superblock through, and the repair took 22 s.
