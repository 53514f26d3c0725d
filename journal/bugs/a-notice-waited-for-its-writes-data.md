# A notice waited for its write's data

A flush could vouch for a cache that the array had lost. It is fixed.

**How it showed.** Only by reading, while the receiver's wait for the sender was being given a test. No run is known to have met it.

**Cause.** An array tells of a lost cache once in a session, so a session counts each notice before it hands on any later reply. But it counted as a command *finished*.
A target may refuse a write on its header alone, and such a write finishes only when its data has left, on the sender's thread.
Another command's success could overtake it. That needs an array that loses its cache and keeps the connection.

**Fix.** The receiver counts a reply as it arrives.

**Test.** `Initiator.ANoticeCountsAtOnceThoughItsWriteHasYetToLeave`, in which the flush finishes while the write has not.

**Cost.** None.

## The race that led there

A reply can come before the sender is back from `sendmsg`, so the receiver waits for the sender before it calls a command unsent. That was right, but its test slept and hoped.
`Initiator.AReplyMayComeBeforeTheSenderIsBack` now holds the sender until the receiver has looked, for a read and a write, and starts other commands in the gap.
It passed 500 times of 500, also under ThreadSanitizer, and each time failed without the wait.

We also read these, and found nothing: a close against a start, a sender and a receiver; a change of listener while a send waits for room; a sender that gives up after four rounds;
a loan's recall against a reply; and a shortcut's recall against its last user.
