# A host whose clock stood still answered from memory

Broken: P3. Fixed. Found by the review of c8361e0.

**How it showed.** A host that was itself a paused virtual machine was taken over, and a peer saved data in a hole of its
image. It woke, and read zeros there with no error.

**Cause.** A heartbeat vouched for [answers from memory](../memory-and-takeover.md) for a time, by the host's own clock.

**Fix.** Only a command that was sent after the request vouches for it, which a count of commands shows. A request that has
sent none reads the superblock, or its copy if that cannot be read; one read serves all who wait. A worker does the same on
its own session. Timed fencing goes by clocks, as it does in everything.

**Test.** `test_a_host_whose_clock_stood_still_does_not_answer_from_memory`, in `tests/filesystem/test_stopped_clock.py`,
reads a zero without the fix. The two scenarios with a clock that stands still break without `no_clock_vouches_for_memory`
and `workers_memory_is_vouched_for`.

**Cost.** A round trip for each read of a hole, each fsync that has nothing to flush, each seek for data, and each change
that changes nothing. They wait when the array does. That fsync is in series in [the number](../../docs/performance.md),
which has not been measured again.

**Attacks.** With the superblock unreadable, holes and fsyncs were still answered, and 5,400 rounds of them met no error in
55 restarts. Two attacks succeeded. A reader's view of a peer's file expires by the clock, so a paused host read zeros for
data that was fsynced 5 s before. And one late reply to the vouching read held up other files' fsyncs and holes for over 40
s. [Both](stopped-clock-keeps-a-view.md) are [fixed](late-voucher-stops-every-fsync.md).
