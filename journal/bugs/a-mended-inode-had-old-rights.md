# A mended inode had an earlier owner and mode (W16)

A mender takes the latest copy of an inode that a mounted host has seen. If the host that made a `chmod` or `chown` had gone, the copy gave back rights
that had been taken away. It was found by reading.

| Option | Outcome |
|---|---|
| Always mend with root's rights alone | One bad sector would shut guests out of a whole directory. |
| Believe a copy only if no host has ended since it was read | Every restart of a daemon would spoil all copies, or cost a read of the whole file table. |
| Keep the new rights in a second place | Two changes can race for one version of the inode, and the second place may have the loser's. |
| **Note the inode's next version in an xattr record first** | Chosen. A copy that is older than the note loses its rights, and any other is right. |

A change of rights costs two more round trips, and fails if all four xattr records are full. A copy that was read before `atsfs upgrade` counts as older than any note.
The test is `a_mended_inode_never_has_rights_that_were_taken_away`.
