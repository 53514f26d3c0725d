# Simplifying the first version

**Result.** Two passes split the longest files, gave each repeated idea one home, and made a test of the order of includes. They
found three bugs and little dead code. It holds, but for its figures and names of files, which are of that day, and for libiscsi,
which [was replaced](own-initiator.md).

The first version (99430f1) was written by many hands at once. This pass asked what an heir would
trip over. Its figures are of ed18a08, which also has that day's fixes and speed work, so the total rose.

| `src/`, without tests | Before | After |
|---|---:|---:|
| Lines, in files | 27,046 in 316 | 28,657 in 360 |
| Files of more than 250 lines; the longest | 9; 411 | 3; 299 |
| The longest file of `image`, `names`, `space` and `volume` | 352, 411, 284, 271 | 256, 182, 191, 238 |
| Files side by side in `device`, `check`, `vhost` and `cli` | 42, 37, 37, 36 | at most 27 |

## The core

- **`image`** (2431219). `content.cc` and `image.cc` each held several ideas. A file's content is now
  a `JournalledMap`, a `BlockIo` and its `Discards`; who may take a lease is a plain function.
  Several error paths each had to remember to flush before giving up a lease. Now `BlockIo` notes every
  change, and every release flushes.
- **`names`** (86e50f6). `directories.cc` became the locks, the rules of the tree and the changes. An
  attempt gives back all that it took in one place.
- **Claims that won unseen** had three separate remedies. Regions and name locks now share
  `claim/doubts.h`, and a lease is given up by one function. That fixed two bugs, and a third
  followed (53ac1ad); all are in [bugs.md](reviews/bugs.md).
- **`volume`** (c4d3368) lost its checkpointer and its plan to files of their own, and `space` was split
  with [its speed work](dry-pool.md).

Outside `device` and `qualify`, one call of compare-and-write does not go through `Claim`: `grow` fills
a blank sector, and does not care who wins.

## Around it

- **Directories.** `device` has `scsi/`, `paths/`, `iscsi/` and `kernel/`. The vhost-user protocol, which
  knows nothing of leases, is apart from `export/`, which decides them. `check` has `reading/`
  and `views/`, `cli` has `commands/`, and the simulation has `users/`, `faults/` and `crashes/`.
- **Written once** (cd4a0c8, 34 lines fewer): the owner of a descriptor, an error from errno, a parsed
  option, raising the limit on descriptors, and awaiting Asio. In Python: finding and waiting for
  programs, starting tgt, and the stories of the history checker.
- **Libraries** now escape a FUSE option and read CHAP's hexadecimal.
- **Nothing enforced the order of the includes**, though it did hold. `tests/tree/` now checks it against
  the table in the architecture, and checks the links, files and tests that the documents name.

## Searches that found little

- **Dead code.** We built at `-O0` with `--gc-sections`, and compared each object's symbols with the
  programs'; inline functions and fields were counted by name. That found one function with its counters,
  and one accessor of a test.
- **Tests that cannot fail.** We ran the simulation's 64 quick scenarios with the core's guards removed,
  one at a time, and looked for faults that were armed and never struck. Sixty-one went red; the other
  three assert a refusal outright. That shows that they can fail, and not that each fails for its own
  reason. A scan of the other tests for missing or vacuous assertions, and a reading of some, found one
  that was too loose.

## A second pass

These change no behaviour. A seed's fingerprint sums up its run, so equal fingerprints before and after
are the evidence, with the mutations.

- **`PathSet`** was one class of 700 lines, in which any function could touch the state that fencing rests on.
  It is now six parts that each own their state and use only those before them ([architecture.md](../docs/architecture.md#paths)).
  The headers cost some 250 lines. One cycle is real, and stays inside `PathSet`: to send a lost command again it may preempt its own
  path, and to judge that it sends READ KEYS.
- **A release that waits for a starved write** (7f7f47d) let the tidier past in two of its phases. Only a change can wait for
  space; a release now lets the changes end before it drains; and an unmount, which does not, first fails every wait for space.
  So a drain never waits for a free. An assertion that no change is under way in a drain, except at an unmount, held for 20,000 seeds.
  The tidier got past in the first phase in 20 of them, and in the drain in none. That case is gone.
- **`Content`** has one loop that waits for space, and one place that commits a new block.
- **`san/` and `src/check`** were read, but for the SAN's audit log, the JSON of records and some headers.
  That found three unused members and five small repeats (4522252).

## In a clean root

In a minimal Debian 12 root of 88 packages, on ed18a08, `./dev demo` installed, built and ran in 2 minutes,
and `./dev test` then passed all 827 tests in 18, with none skipped. The root shared the machine's kernel,
its apt sources and a warm compiler cache, so a first build takes longer.

## Left as it is

| What | Why |
|---|---|
| SCSI's constants and byte order, in `san/model` and in `src/device` | One wrong value would pass on both sides. |
| The replay of a record onto a map, in `check` and in `image` | Likewise: the checker shares no code with what it checks. |
| CDBs built by hand, though libiscsi can | The kernel path and the simulation send the same ones. |
| The metrics' HTTP, though prometheus-cpp has a server | That server has threads, so every counter would need a lock. |
| `vhost::Descriptor` beside `FileDescriptor` | A guest's descriptor may be a file on our own mount, which cannot be closed on the event loop. |
| Two parsers of ADDRESS:PORT | The SAN's also takes `localhost` and no address. Sharing would change one of them. |
| `src/image`, 38 files side by side | The split made its files short and its directory long. |

## The second time: fewer ideas, and more lines

After 029c4ce we merged what had been built twice ([a guest's request](guest-disk.md), [the lookup of a block](one-lookup.md), the placing of guests on workers,
the saved state, timed fencing), and split `src/serve` and `src/image`. We expected 45,000 lines of product, from 48,714. That was wrong.
The fixes before it added about 2,000, and dropping format 1 took 1,200 away. Every merge then *added* lines, as did each table of states, the assertions,
and the named predicates. Very little was dead. What would shrink it now is dropping a feature.

Speed did not move beyond the noise. Five alternating runs at 200 us, as median (range):

| | 029c4ce | a13c9d8 |
|---|---|---|
| The number, vhost-user-blk, ms | 1.16 (1.09-1.43) | 1.15 (1.12-1.35) |
| The number, on the mount, ms | 1.60 (1.54-1.66) | 1.60 (1.58-1.84) |
| 16 guests' reads, vhost-user-blk, thousands a second | 646 (515-670) | 639 (588-660) |
| Their overwrites | 635 (472-685) | 670 (657-713) |
| Their first writes | 305 (142-325) | 293 (171-328) |
| On the mount: reads; overwrites; first writes | 176; 119; 159 | 176; 124; 162 |

Both had eight workers, which now takes `--sessions 9`. Two of our five runs on the mount had a p99 of 1.84 ms; thick was slower in those runs too.

A reader who had only the tree traced a first write and the fence rightly, and named the files that snapshots would change: a dozen, not a few. What misled them most was
the route in CONTRIBUTING.md, which lacked `GuestDisk`, and four classes with "disk" or "device" in their names.
