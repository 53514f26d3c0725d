# A host whose clock stood still kept an old view

Broken: P10. Fixed. Found by a tester.

**How it showed.** A host that was itself a paused virtual machine woke, and a read-only descriptor gave zeros for what a peer
had fsynced 5 s before.

**Cause.** `Views::get` trusted a view for 1.5 s by the host's own clock.

**Fix.** Every read with no lease reads on in the writer's journal first, as those through a writable descriptor did. So a
lock no longer has to expire a view, and that mechanism and its two mutations are gone. Their scenarios still run.
A short read into the page cache is still made again if the size has moved meanwhile, but its mutation is gone too: only an
old view made that fail at will.

**Test.** `test_a_host_whose_clock_stood_still_keeps_no_old_view_of_a_peers_file`, in
`tests/filesystem/test_stopped_clock.py`, reads a zero without the fix. The mutation is `reader_does_not_lag`.

**Cost.** While another host holds a file for writing, each read through a read-only descriptor takes three more round trips,
and 64 KiB of journal. Reads of one file that come together share them, and wait together if they are late. It has not been
measured.

**Attacks.** A peer read each of 300 first writes at once, and two hosts grew and cut one file in 150 turns under a lock:
nothing was old. The cost shows: with 2 ms added to the array's reads, one reader got 80 small reads a second where it had
170, and 69 for 134 beside a busy writer, in one run on a loaded machine.
