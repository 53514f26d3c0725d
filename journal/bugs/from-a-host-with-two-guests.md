# `--from` vouched for either of a host's two guests

**Found by.** An independent reading of the limits of tickets.

**Cause.** It gives the next target the holder's ticket, whichever QEMU then sends its memory. A left-over source beside the holder is stale.

**Fix.** A host that has a second guest beside a file's holder shares a byte in its lock record, and `--from` then fails. `--ticket` names one guest, and still works.

**Test.** `test_a_host_with_two_guests_cannot_be_named_as_the_source`.

**Cost.** Such a migration needs `--ticket`.
