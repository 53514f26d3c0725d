# A bit that was flipped on the way was returned as it was

A wrong answer, outside the faults that atsfs is meant to survive. Fixed where the target allows digests. Found by the review of c8361e0.

**How it showed.** A relay changed one byte of a read's data, and the guest got it.

**Cause.** We offered `None` before `CRC32C`, and a target takes the first that it allows.

**Fix.** CRC32C comes first. Nothing can be done for a target that allows no digests, short of checksums in the format, and a kernel device's are its
initiator's.

**Test.** `test_a_bit_that_is_flipped_on_the_way_is_not_returned`. Our SAN allowed no digest unless it insisted; with `--allow-digests` it takes the first
choice, as LIO does. The relay now flips once, since a session whose every answer is spoilt gives none.

**Cost.** Where the target allows digests, each write is copied, no read goes straight to its buffer, and both ends compute a checksum. Turn them off at the
array to have the old speed.

**Attacks.** A relay flipped 422 bits, in headers and data and in both directions, under 21,000 checked requests with a worker: none failed or was wrong. A
checked load passed on tgt under twelve mixes of digests and terms. LIO was not tried, and the cost was not measured.
