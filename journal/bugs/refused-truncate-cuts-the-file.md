# A truncate that got ENOSPC cut the file all the same

Broken: P1. Fixed. Found by a script that was aimed at a full thin array.

**How it showed.** `ftruncate` and `open(O_TRUNC)` failed with ENOSPC. Once the array had room, files of 3 MiB had 1 MiB and nothing.

**Cause.** There were two. The record of the new size stayed queued after its refusal. And a truncate whose record had landed still
failed if the array refused to zero the rest of the last block.

**Fix.** A refused record is taken back by a second one, as [an append's](refused-append-lands.md) is. That alone was not enough: the two
pages are retried on their own timers, so for up to a second a peer or a replay found the first without the second. So
`Journal::hold_back` sends the first page again only after the second has landed. The journal ends at its first gap, so both appear at once.
With no room in the journal for the second record, the truncate waits. A truncate whose record has landed succeeds, and the next change scrubs.

**Test.** `a_refused_truncate_cuts_nothing`, which fails without either guard, and `tests/filesystem/test_full_array.py`.

**Cost.** None while the array has room.
