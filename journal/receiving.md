# Making `receive` all or nothing on a volume

`receive` wrote a verified stream into the image through the mount, took a snapshot, and rolled back after a failure. Independent tests found
[seven ways](bugs/receive-is-not-all-or-nothing.md) in which that lost data or gave an identity to other bytes. All came of three steps that nothing tied together.

| Option | Why not |
|---|---|
| Check the tenure at the snapshot and the rollback | A receiver that dies still leaves half an image. A full stream has no base to go back to. |
| Rename the image meanwhile, as for a plain file | Its snapshots lose their names too, and after a death the image is missing until the next `receive`. |
| Mark the image, and refuse to open it | Every open pays for a read, and older daemons do not look. |
| Build a clone, and swap the names | Snapshots belong to the file, so they would stay behind. |
| **Write into an epoch that the table skips** | Chosen. |

Only the last was built. The table can already say that an epoch is hidden, since a rollback needs that. A draft writes such a table first, and its holder alone
writes in the hidden epoch. A second write of the table removes the branch and adds the snapshot. So the format is unchanged, and any daemon collects a dead draft.

The daemon applies the stream, because a draft lives in its memory. After a restart, a program's further writes would have gone into the image itself.
A restart makes the draft begin again, from the kept stream.

Three readers did not go by the holder's sight, and each needed care: the merge of a partial page, a peer that reads promised writes, and programs on the holder's own host.

The size is in the root and not in the table, so it takes a write of its own. A draft may reach beyond the end, which shortens that gap to the commit. [A pending snapshot](bugs/receive-leaves-the-wrong-size.md) closes it.

Speed was not measured.
