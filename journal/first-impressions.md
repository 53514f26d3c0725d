# What a newcomer meets first

**Problem.** An independent trial by a stranger found a list of 39 commands in one alphabet, releases named by commits, a demo that
printed 550 lines of the build and showed no VM, and no page on five everyday jobs.

## Release numbers

c9a541fd, 3b9bbe59 and ed8c2640 all print `0.3.0`. The documents now call them 0.3.0, 0.3.1 and 0.3.2, and the changelog has the one table.
Calling all three 0.3 would not do, since their upgrade steps differ. Stored volumes and tests keep the commits, which they build from.

## The help

One table in `src/cli/command_list.cc` gives each command its group and its place. A group for each command's own file was the other choice,
but then nothing shows the order. The program asserts that the table and the commands agree.

The log named a snapshot's image by an inode number that no command prints. The daemon could look the path up, but that costs reads while
a guest is frozen. So the command sends the path, and the log adds the number that `atsfs info --json` gives.

**Not done:** `atsfs upgrade --grace` still shares a command with the irreversible upgrade. A deleted origin is shown by its number, since
the volume does not keep its name.

## The demo

It uses the tests' guests, and the load that checks every block. The old one showed late writes being refused, but with no VM.
The first interrupt switches the others off, so that a second Ctrl-C cannot cut the cleaning up short. That looks for the lab's processes,
and so also finds one that had only just been started. `tools/status_picture.py` draws the README's picture from a lab.

## The short pages

Tests take the commands from the pages. What failed first:

- `e2fsck 'IMAGE?offset=N'` of e2fsprogs 1.47 replays the journal, then opens the image again without the offset, and fails. `debugfs -R journal_run` works.
- Failing back with `restore --as --force` was dropped before it was tried. It overwrites what the first site had not yet backed up, and renames the VMs in their XML.
  Moving the old directory aside keeps those writes, and makes both directions the same.
- `virsh define web-*.xml` would meet the last failover's XML, which had been backed up with the disks. So the page deletes it.

OpenStack's and CloudStack's settings were read, and neither cloud was run. The trial of Nova 31's image code was by hand.
