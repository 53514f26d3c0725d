# A reader gets zeros at the end of a growing file

Broken: that ordinary programs get no wrong answer. Open. Found by the tester of clients and connectors, and on a peer by
the tester of the core.

**How it showed.** With no fault, `tail -f` beside a writer of whole sectors printed zeros for about 1% of the bytes, and
a busier follower got 38%. A writable descriptor on a peer got them too, even with lines of 100 bytes.

**Cause.** `make_live` and `commit_new_block` (src/map/content.cc) commit the new size before the data is sent. A write of
whole sectors holds only a shared lock of its range, so `Content::read` passes it. A peer's view takes the size from the
journal, whose record goes out beside the data.

**Fix.** None yet. Suggested: send a growing write's resize record, and show its size, only after its data has returned,
which costs an append one more round trip. An exclusive lock beyond the old end would cure only the writer's own host.

**Test.** `test_a_reader_sees_no_zeros_where_an_append_is_landing`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
