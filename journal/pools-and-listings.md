# Managers that look at every file

## A peer's delete stopped a libvirt pool

libvirt skips a file that is gone at its `lstat` or `open`. Any later error, of `fstat`, the label or the header, stops the whole pool.
With four images that a peer kept replacing, the first ten refreshes met one in each of two runs.

| | |
|---|---|
| Free a deleted file a second later | It only makes the race rarer, and changes P6 for everybody. |
| A reader lease for each probe | Two compare-and-writes for each file, and the delete would fail. |
| Read the header at each open | Every open would pay. |
| Tell libvirt's probe that the file has ended | Chosen. It costs nothing until a request has failed. |

The pool then lists that file as raw until its next refresh. A probe is an open with `O_NONBLOCK` by libvirtd or virtstoraged.
Our first attempt looked at the flags of the read, and passed its own small test. The real libvirt clears that flag before it reads.
The mark is not saved for the next daemon (D102).

## A listing of 6,000 disks

`atsfs ls` read two copies of each root page, its attributes and its lock record: four commands a file, 16 at a time.
Files that a host makes in a row get neighbouring places in those tables. Now 256 files are in hand at once, and the reads that wait
for a turn are joined if they lie within 32 KiB of each other. The array still sees 16 commands at a time.

A cache of whole tables would have been simpler, but the root pages alone take 512 MiB, and a torn page is read again on purpose.

| On a busy machine, at 1 ms | Before | After |
|---|---:|---:|
| 6,000 disks in 3,000 directories, a third with a snapshot | 3.54 s | 1.08 s |
| A new directory and a new disk beside them | 0.10 s | 0.10 s |

300 files take 110 commands. Tables of snapshots lie in data blocks, and still cost two commands each.

## A listing of sizes

The times from here on are of `bench/chores.py` at 1 ms, on a 32-core machine of their own, in three rounds that alternated with d2a14340.
Four chores ran side by side, on separate labs. No two of the changes share a chore, so each row is one change's gain.

The plug-in needs three fields, and `atsfs ls --json` gave it 3.9 MB in 171,000 lines. `--sizes` gives 0.7 MB, and reads no attributes, locks or tables of snapshots.

| Seconds | Before | After |
|---|---|---|
| The plug-in lists 6,000 disks, with Perl's start and JSON::XS | 1.38, 1.60, 1.80 | 0.70, 0.79, 0.69 |
| The full `atsfs ls --json` | 1.22, 1.23, 1.25 | 1.58, 1.56, 1.54 |

The full listing does the same work as before. Other chores beside it may explain its row, but that was not shown. `pvesm list` itself was not run again.

The plug-in also died if any disk was damaged, because `atsfs ls` then exits with 1. It now lists that disk with a size of 0.

## libvirt's refresh cannot take 10 s

`strace` shows nine calls for each image, which took 12 round trips. The header is now read while libvirt asks for the attributes, which leaves 11.
A refresh of 1,000 images took 16.9, 17.3 and 17.3 s before, and 15.5, 16.2 and 16.9 s after. The pool's first start did not gain.

| Round trips left | By | Why it was not built |
|---|---|---|
| 10 | Storing no SELinux label | `security.` attributes are promised. |
| 8 | Answering the request for attributes that follows a lookup from that lookup | It may be an `fstat` after an open with `O_PATH`, which would get an old size. `/proc/TID/syscall` would almost tell them apart, but reading it can block the core. |
| 3 | Answering a probe's calls from what its open has read | A host that was taken over would answer from memory, against P3. |

P3 alone demands a round trip for each of the nine calls, and a round trip with its crossings takes 1.13 ms at best.
