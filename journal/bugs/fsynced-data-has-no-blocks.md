# `tar -S` stored fsynced data as a hole

Broken: that tar gets no wrong answer. Fixed. Found by the tester of clients and connectors, and by the tester of the operator's tools.

**How it showed.** A writer stalled or died just after a sparse file's first data. On a peer, `fstat` gave no blocks, so tar read
nothing and exited with 0.

**Cause.** Only the size was taken from the writer's journal.

**Fix.** An open file has at least as many blocks as that journal maps. The root may count some of them already, so they are not added.

**Test.** `test_an_open_file_has_the_blocks_that_its_stalled_writer_has_fsynced`. Without the fix it has none.

**Cost.** None.

**Attacks.** Both first cases were run again, and tar stored the data. `stat` by name still gives no blocks while the writer is
stalled, as it gives an old size.
