# First writes on workers

**The problem.** Workers took reads and overwrites off the core, but every first write still ran there from end to end: the data, the
journal and the answer. Eight guests made 85,000 a second, against 263,000 on a thick LUN.

## The design

1. The worker finds a hole, and goes to the core. `Content::try_place` takes a ready block and queues the record, without waiting.
2. The core sends the record, and the worker sends the data on its own session. They still travel side by side.
3. The worker waits for the journal's written mark (`redo/shared_mark.h`), and answers.

A second write into a block whose record is still on its way goes the same way. Whatever would have to wait goes to the core as a whole,
as before: a dry pool, a full journal, a leaf that is not loaded, a discarded block, a file that grows. Any trouble after step 1 ends in
`Content::rewrite`, which writes again, waits for the record and flushes.
