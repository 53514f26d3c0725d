# Names in one round

## The problem

A `stat` three names deep took 13 round trips in series, an open 15 and a create 29. At 1 ms `ls -l` of 6,000 files took 220 s.
Each request read a bucket, then an inode, then a root page, because each says where the next is, or must be read before it.

## What was built

| Step | What it gains by itself |
|---|---|
| A `Look` (src/map/look.h) sends all the reads that a request needed last time at once. | One round trip for each of the kernel's requests: 7 for that `stat`, by counting them. |
| The round for a directory's attributes also serves the lookup that follows (src/fuse/walks.h). | 7 become 4. |
| That round also reads the next name of a listing. | One round trip for each file of `ls -l`. |
| ACLs, and a missing SELinux label, give `EOPNOTSUPP`. | coreutils 9.1 then asks for neither again, so it walks each path once and not three times. |
| A create keeps its copies of the bucket, the inodes and the file table for its compare-and-writes, and unlocks beside the change of the directory's time. | 29 become 10, with the first two. |

| Round trips | Before | Now | Target |
|---|---:|---:|---:|
| `stat` | 13 | 4 | 4 |
| open | 15 | 5 | 4 |
| create | 29 | 10 | 8 |
| `ls -l` of 6,000 files at 1 ms, from a host that had not seen them, at load 50 | 220 s | 25 s | 30 s |
| libvirt's refresh of 1,000 images at 1 ms, at load 55 | 46 s | 17.7 s | 10 s |

**Why parallel reads are right.** The protocols rest on the order of reads, and an array keeps none among commands sent together. But a
record that has the bytes that this host saw earlier did not change in between. So all such records held at once when the round was
sent. The old code runs unchanged on that moment. Only a digest is remembered, so no answer can come from memory.

The argument covers the LUN only. Four places also go by the registry or by this host's own leases, which may have moved on while a read
was late. Each ends the look, and has a guard and a scenario in `looks.cc`.

## What was not built

- **Dropping `default_permissions`** would give 4 for both `stat` and open with no guessing. But the kernel's verdict is the only one on root
  without capabilities, on a caller whose groups cannot be found out, and on inotify.
- **Answering the check of rights from the lookup before it.** That request is the same as the first of an `fstat`, so it may be a new call.
- **An open in 4.** The kernel makes five requests that may each begin a call, or whose answers we cannot share safely: the open's own view
  must be as new as its ticket (`image/views.h`), so it does not use the round before it.
- **A create in 8.** The kernel asks for attributes five times around it, which leaves three for the lease, the lock, the look at the
  directory, the commit and the unlock. Sending the lease beside the lock would give 9.

## What is still slow

libvirt makes 14 requests for each image that could each begin a call: three for an `lstat`, four for the open, an `fstat`, a label, and five
for its header. Each takes one round trip, so only a cache in the kernel would reach 10 s.

A `stat` of an image that another host is writing reads that host's slot and journal, in five more round trips. coreutils 9.5 lists every
file's attributes, so it should walk each path twice; it was not run.

## A second attempt

Two of the things that were not built turned out to be possible.

| Step | What it gains by itself |
|---|---|
| An open uses the round of the kernel's check of its rights, unless a load or a lease of that file has begun on this host since. It is then as if the load had drawn its ticket with that round. The caps are read meanwhile, and only the first change waits for them. | Open: 5 become 4. A write that follows at once gains nothing. |
| The kernel's check of a new file's rights is answered from the create, since that call has not returned. | Create: 10 become 9. |
| A create locks the name for its likely file while it claims that file's lease. If it loses that, it unlocks and begins again. One create in 16 has no likely file. | Create: 9 become 8. |
| [Reading ahead](reading-ahead.md) | libvirt's header: 8 become 5. |

We had miscounted libvirt. The array's audit shows nine calls for each image: `lstat`, the open, two `fstat`, a label, and four reads. They took
16 round trips, and by these steps now take 12. P3 and P10 demand one for each call, and the kernel makes two requests for each path, so 11 is the floor.
At 1 ms a refresh of 1,000 images therefore cannot take 10 s.
On a machine at load 25 to 37 it took 24.6 s before and 20.6 s after, in one run each.
