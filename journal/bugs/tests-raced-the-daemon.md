# Tests raced the daemon

The first two failed once in CI, and repetition under load found the others. None showed a fault of the product.

**A copy whose source changes.** The test stalled the host's 25th write, and took that for the middle of the copy. But `atsfs cp` first waits a second for a writer to close,
and the host was meanwhile freeing the copies of earlier tests. In 7 of 8 runs the stall caught the copy's very first write. One more write of the freeing, and the source
changed before it was read, so that the copy was right. We saw that margin, and not the failure itself, which 60 quiet runs and some 25 loaded ones did not show.
Now every write is stalled and let through by hand, until the copy has written a block and each of its threads waits in a write.

**An answered write that is repeated.** Without its guard the next daemon repeats the write, and the test read the old bytes back. The repeated write runs beside later calls,
so the read came first in 3 of 60 runs. With the guard, the same race could have hidden a repetition. Now both forms also check how many requests the daemon has inherited,
and the one without the guard waits for the write. 300 runs passed.

**A lookup without its own round.** Without the guard a lookup finds the file that a peer has replaced. If the peer has freed that already, the kernel gets `ESTALE` and looks again,
which hid the fault in all eight tries of one run. Eight further tries now keep the old file under another name. Every second one of those showed the fault, in the runs that we listed.

**A hostile neighbour.** The test requires that over 500 hostile requests were answered, to show that it has tested something. Each attack hangs up after 50 messages, whatever has been answered.
Its 200 attacks got 588 to 1,000 answers on an overloaded machine, and once 461. It now goes on with further attacks until it has the 500.

**The budget of an open.** An open starts a read of the file's limits, and does not wait for it. If the test woke later than that read was sent, the meter counted a fifth round trip: in a third of the opens,
and once in 22 of 24. Now a command that outlasts its request counts as a command, but not as a round trip.

**A change that is made twice.** The test holds a `mkdir` at each compare-and-write in turn, and stops once the call is answered. One run stopped after two steps of seven.
We did not see that again in 120 runs. It would happen if the stall caught work in the background, so the test now stops only when nothing is held.

**A count of a worker's sleeps.** The test read the name of each of the daemon's threads, and once a brief one had just ended. It now passes over those.
Three more tests read the state of each thread in that way. They now share `thread_states`.

**A switchover into a stall.** The test ended the stall only after QEMU had answered `migrate-continue`. Once that answer never came, as happens if QEMU meets the stall first. The stall now ends in either order.

**A stale word.** Tests stopped slowing the migrations of targets that have a word. One test's word is stale on purpose, so it met D12. That migration is slowed again, as it was before.

**Formats on Linux LIO.** `format` now reads all of such a LUN, which took two emulated machines over 100 s. Three tests that are about other things give `--new-lun`, which reads samples as before. The test of a spare on LIO still reads all.

**Ten writes for eight images.** A test knows its images' writes by their length, and once counted two more while setting up. They were probably the two copies of a journal's write, or repetitions;
the failure did not show them. The set-up now counts the places in the images, and prints the writes if that fails. [A second reader](../reviews/changed-tests-of-recoveries.md) found it as strict.
