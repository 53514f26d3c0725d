# A repeated resize or snapshot undid what had come since

**Found by.** A reading of the table in [commands-once](../commands-once.md).

**How it showed.** A resize that had lost its answer grew an image that had been shrunk meanwhile. A create took a deleted snapshot again, once the table had forgotten it.

**Cause.** Nothing lasting said that the first attempt might have been undone.

**Fix.** The root page counts shrinks, and requests that the table was given to remember. Both commands take the count as their aim. A repetition fails if there was a shrink, or if the table has kept fewer requests than have come since.
The count of tenures needs no new field, but would have failed a resize that merely met a migration.

**Cost.** Two more exchanges with the daemon, and a read of each file's records. It needs the feature `dated_sizes`.

**Test.** The scenarios `a_repeated_resize_spares_a_later_shrink` and `a_repeated_create_fails_only_if_the_table_may_have_forgotten_it`, and `tests/filesystem/test_repeated_commands.py`.
