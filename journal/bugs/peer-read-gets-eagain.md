# A blocking read on a peer failed with EAGAIN

Broken: after close(), every host sees the data. Fixed. Found by a tester.

**How it showed.** One host appended with `>>` in a loop, or trimmed 4 TiB. A peer's reads got `EAGAIN`, which Python takes for a
short file.

**Cause.** Each open and close by the writer voided the reader's view, and so did each batch of 2,048 frees. The reader gave up
after 64 attempts.

**Fix.** What keeps P6 is `reuse_count`, the generation and the end of a writer whose journal gave a block, and those checks stay.
A change of writer alone only says that the view may be behind, so an answer stands if its view was loaded after the read began.
Guests are judged as before. The tidier raises `reuse_count` only for a batch with a page that has had a discard since the
checkpoint before its last raise. So every free still follows a raise that follows the publishing of its discard. A reader now
tries for [10 s more](starved-read-holds-up-a-stop.md), and then gets `EIO`.

**Test.** In `tests/filesystem/test_busy_peers.py`, without the fix
`test_a_slow_reader_is_not_starved_by_a_peer_that_opens_for_each_append` gets `EAGAIN`, and
`test_one_large_trim_makes_readers_start_again_only_once` counts six raises.

**Cost.** A read beside a writer that truncates or trims without a pause can wait for that long, and fail.

**Attacks.** 76,000 slowed reads beside trims, revivals, reuse, 3,000 closes on two hosts and 11 kills got no old or foreign
byte. Two things broke. A read that spans a truncate which is cut off, and the next tenure's scrub, gets
[zeros again](zeros-after-a-truncate.md), since a scrub does not raise `reuse_count`. And a starved read outlives SIGKILL, and
held up its host's stop for 71 s.
