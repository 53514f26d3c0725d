# Where each field of a mended record comes from

**The problem.** A lease that no live host held was rebuilt empty, and an inode only from memory. Five bugs had that cause. So each field needs a
proof, and a value for when there is none.

| Place for a second copy | Outcome |
|---|---|
| A new table | Existing volumes have no room for one. |
| The root page | Only the holder of the lease may write it, and a directory has none. |
| The attributes, before every change | It would add two round trips to each create, claim and release. |
| **The attributes: a date before a change of rights or protection, and a copy afterwards** | Chosen. Attributes of users come first, and push a copy out. |

A *copy* below is the latest of the hosts' memories and the note on the LUN. A *holder* is a live host that has answered the mender.

## Lease

| Field | Proved by | Without proof |
|---|---|---|
| `generation`, `in_use` | A holder; the inode; the root page | In use if it has a name or a block. A free one skips 1,024 generations. |
| `writer`, `readers`, `background`, `is_locked` | Each host, for itself. All others have been taken over. | None |
| `tenure` | The writer | 1,024 above every trace |
| `reuse_count` | Nothing | Random, so all views are read again |
| `tidy_due`, `has_root`, `origin` | The root page | Not mended if both its copies are lost |
| `damaged` | A holder, or a copy | Off. The lost page that set it still fails every open. |
| `is_protected` | A copy no older than the date of protection, or a writer | On if there is a date. Off if the inode has a copy and there is none. |
| `good`, `good_since`, `shared` | A copy, if no later tenure has written. If the copy was held, nor its own. | Empty |
| `ticket`, `links` | A holder, or a released copy with no later writer | None |
| `successor` and its deadlines and flags | A copy with no later writer. An unseen release starts its minute anew. | None, since a handoff fails without its copy. The file is protected where there can be no copy. |
| `handoffs` | A holder, or a released copy | 1,024 above the copy's, or 0 with none |
| `last_holder` | A holder, or a copy with no later writer | No host |
| `last_held_in`, `earlier_hold`, `last_sharing`, `is_abandoned` | A holder | A stranger's hold, so no guest is resumed (D65) |

## Inode

| Field | Proved by | Without proof |
|---|---|---|
| `generation`, `kind`, `linked`, `parent`, `name` | A copy whose name has its hash in the index | `EIO`, until an operator sets the file aside |
| `ownership` | A copy no older than the date of rights | Root alone |
| The times | The root page for a write. A time that is set is copied before the answer. | The copy's, which may be old |

## The others

| Record | Proved by | Without proof |
|---|---|---|
| Slot: life, key, names and ports | Its host, or a peer's copy of the last life | `unknown`, with the latest number in the journal, the events or any claim. A free slot skips 1,024 lives. |
| Slot: state, tail of the journal | The events and the journal | Being fenced, from the start of the last run |
| Slot: used space | The regions and the journal, before the slot is written | A new count after the replay |
| Region | Its owner, or all maps | Not mended |
| Name bucket | The inodes, and the hosts that have locked names | Not mended |
| Lock record | Each host, for itself | Each host that was taken over and is away keeps every snapshot |
| Attributes | Nothing | `EIO`, until an operator drops them. Dates are then written anew. |
| Event | Nothing | Blank, which refuses a resume |
| Superblock | Its copy | Not mended |

## Leads that reading ruled out

- *A flattened clone's mended lease drops its origin.* Only readers that hold the lease still need the origin then, and their answers bring it back. Other views start again, since `reuse_count` changes.
- *A repair calls a ring whole if either copy of each page is intact.* A page is answered only once both are written, so one intact older copy proves that none was. With `lone_pages` that fails only where both copies are bad (L20).
