# A clone is sent as its changes

**Result.** `atsfs send -i TEMPLATE@NAME CLONE@NAME` sends what a clone has written, and `atsfs receive --origin` makes a clone of the template's copy. This holds.

## The problem

Eight clones with 8 MiB of changes needed 512 MiB of streams. They took 88 MiB with their template, and 576 at the second site. So a site that is built from templates could not be restored into the space that it ran in.

## The decision

- **The changes** are the masks of all versions from epoch 1 on that the snapshot sees, and its data beyond the origin's size. That is the usual comparison, with a base that sees only epoch 0.
  While a clone has its origin, epoch 0 holds only what a flattening has copied. So [nothing is merged down](merging-down.md) into it until then.
- **The receiver** makes a file with no name, as for a full stream, and asks the daemon to turn that into a clone. It then writes the changes, takes the snapshot, and gives the name.
  A death at any step leaves an orphan, which is what a clone is until it has its name. So the format of the volume does not change.
- **The stream has version 2,** and is otherwise the same.

## Other designs

| Design | Why not |
|---|---|
| Version 1, since the bytes are the same | A slip of the name would apply a clone's changes to the template's copy. On a plain file that destroys the template's backup. An older `receive` would do so too. |
| Clone under a hidden name, receive into that, and rename | It needs nothing new in the daemon. But it keeps the stream in a second file, and a kill leaves the hidden clone for good. |
| Find the template's copy by the base's identity | It would read the table of every image on the volume, for each stream. Two copies may have that identity, and a plain directory has no list. |

An origin that has been deleted has no name, and so cannot be the base.
