# Telling a wiped root page from one that was never written

**Result.** A flag in the lease says that a file has a root page, so zeros there are damage and not an empty file. It is set late,
and costs a create and a first write nothing. This holds.

**The problem.** A new file has no root page until its first checkpoint, so zeros there meant "empty".
Zeros over both copies, from an array that dropped an extent or a stray `dd`, therefore gave a guest an
empty disk and no error. Some other record has to say that the page exists.

| Option | Create | First write | Files that exist already |
|---|---|---|---|
| Write a root page in every create, before the inode | two writes and a flush more | nothing | never covered; nor are unnamed files |
| Set a flag in the lease in the first `publish` | nothing | the close pays a compare-and-write, and the release then miscompares | covered from their next writer |
| Set it with the release, or else in the background checkpoint | nothing | nothing | the same |

**The choice.** The third. The journal is what makes it safe to be late: until the tail has passed a
file's first records, a replay over a blank root gives the whole file. So the flag is set before any
record is given up, which is in five places: a release and a renewal (in the compare-and-write that they
make anyway), the checkpoint before it moves the tail, a replay, and a repair. It is set only after both
copies are durable, so no crash can leave it without its page. A file that is held across its first
checkpoint costs one compare-and-write in the background, and one miscompare at its release, once in
its life.

A reader takes the flag from before it reads the root. If the root is then a later generation's, the
file has been deleted meanwhile, which is not damage.

The flag is a byte that was zero, so the format is still 1. An older daemon drops it, which loses only
the protection.

**A wrong guess.** That the checkpoint could use the lease's own claim. That needs the image's lock,
which a release holds while it waits for a write, which may be waiting for this very checkpoint.

**Added later.** A close [now sets the flag too](reviews/reviews-of-the-disk.md), since a peer's `stat` may follow at once. And
a wiped *leaf*, which [came later](zeros-are-damage.md).
