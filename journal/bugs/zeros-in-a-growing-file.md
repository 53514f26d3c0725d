# A reader gets zeros at the end of a growing file

Broken: that ordinary programs get no wrong answer. Fixed. Found by the tester of clients and connectors, and on a peer by
the tester of the core.

**How it showed.** With no fault, `tail -f` beside a writer of whole sectors printed zeros for about 1% of the bytes, and
a busier follower got 38%. A writable descriptor on a peer got them too, even with lines of 100 bytes.

**Cause.** `make_live` and `commit_new_block` (src/map/content.cc) commit the new size before the data is sent. A write of
whole sectors holds only a shared lock of its range, so `Content::read` passes it. A peer's view takes the size from the
journal, whose record goes out beside the data.

**Fix.** The size is committed only once the data is back, and that of every growing write which began earlier. What a crash
leaves beyond the end is scrubbed, as before. A write that the array fails still grows the file, since it may have landed.
`copy_file_range` grows a file one piece at a time. The pieces of an asynchronous write were [a bug of their own](zeros-between-pieces.md).

**Test.** `test_a_reader_sees_no_zeros_where_an_append_is_landing`, in `tests/filesystem/test_ends_of_files.py`, reads a
zero without the fix. The scenario `a_new_leaf_or_map_block_costs_no_round_trip` now sets its image's size first.

**Cost.** One more round trip for a write past the end, which a qcow2 image makes as it grows. A copy within the mount has
one MiB under way, not 16.

**Attacks.** Followers on two hosts made 39,000 reads beside 20,000 appends, asynchronous writes, copies and truncates,
through 152 restarts, deaths, drops and stalls. None read a zero, and no acknowledged byte was lost. Three runs of a byte
model on a tight volume held, and so did qcow2 chains through 101 faults. A write that fails [does leave
zeros](failed-append-leaves-a-part.md).
