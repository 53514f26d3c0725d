# Backing up a fleet

## The problem

The guide had a shell script for one VM on one host. It had had three bugs that spoiled backups, all from going by names: of a disk, of a snapshot, of a copy.
An operator's trial found that it failed after a migration, for a VM that is off, and without an agent; that it kept one restore point; and that nothing said which VM was missed.

## What a destination holds

| Option | For | Against |
|---|---|---|
| One plain file for each disk, updated in place, with reverse deltas | The newest is a ready image | Every night writes into the only full copy. The script's bugs were here. Clones cannot share. |
| A store of hashed chunks | Shares everything | A restore point lists all of a disk's chunks, so a night costs by size and not by change. Its collection needs all hosts to stop. A second format. |
| Streams everywhere | One mechanism | A volume has 65,536 files, and 6,000 disks with 11 backups are more. |
| **Streams in a directory, snapshots on a volume** | Nothing is changed in place, and `send` and `receive` do the work | Two stores, of 100 and 200 lines |

One merge of sorted streams gives the plain store its restore, its pruning and its verification. Merging each pruned stream at once would rewrite every full stream each night under `--keep 7d`.
So a pruned stream stays until the later ones have a quarter of its size. A clone has hard links to its origin's streams, which needs no counts of references and no lock.

A destination is always a child process, `atsfs backup serve`, with or without ssh before it. So there is one path, and no name passes through a remote shell.
The source's side runs `atsfs send` and the destination `atsfs receive` as children, which keeps their locking and their standing as chores.

## Facts, and when they are written

| Fact | Where | Written |
|---|---|---|
| Which disk this is | the volume's id and the inode number, kept in an attribute that names its own inode | before its first backup; a move gives it to the copy |
| Which destination this is | a random id there, and in the job | before the first round |
| A backup | the disk's record | before its data; it counts once the data is there |
| The backup that it follows | the same | read before the snapshot, and compared on arrival |
| All of a VM's disks have arrived | each record | before any of them is pruned |
| The base | nowhere: it is the snapshot whose identity both sides have | |
| A guest may be frozen | a locked file on the volume | before the freeze |
| This round has done a file | an attribute, with the round's number | last, so a cut can repeat a file but never miss it |

## Sharing the work

A fixed share for each host misses a dead host's disks. A coordinator needs an election. So each host goes through all files, its own guests first, and takes a lock on the volume for each.
The volume already ends a dead host's locks.

A command that joined a running round could return although some backups were older than it. A killed command's lock lingers for a moment, so that would have happened on every quick retry.
So `run` always begins a round, and rounds are numbered: a snapshot counts for every round that had begun when it was taken. Only `join` joins.

Only a VM's host can reach its agent. A request through the volume to the hook's follower would freeze within a second, but that process guards migrations and should not grow.
The timer is needed anyway, so others wait for it, for up to 100 s.

## What went wrong

- With all records in one directory, a night to a volume took 330 ms for each disk with 8 workers and with 32, since a directory changes one name at a time (rough local timings, on a busy machine). Names are now spread over 64.
- A small file must get no snapshot, since that makes a rename over it fail, and swtpm saves that way.
- The first version went by arrival. A fenced host's delayed copy of a small file then pruned the newer one. Comparing times would trust clocks, so each backup names the one that it follows.
- It chose the newest *sound* backup, and so overwrote a disk with an older one in silence, and left disks with none out of a directory.
- It kept one rule for each disk, which a second job replaced. The union of all rules was no cure: a day's last backup was the other job's, so the first job's rule lapsed. Each job now prunes only its own. It pruned only after an arrival, so a full destination stayed full.
- The backups of a job that had lost the disk, by a rename or a move, fell to the next job's rule alone, which could be shorter. Each backup now records its job's rule.
  A first cure let that rule choose among all the disk's backups. An independent test showed that the next job then pruned the backup that had displaced a day's. [Two more cures followed](bugs/a-former-jobs-backups-go-by-the-clock.md).
- It checked a backing file at its old path, and not where the restored header would lead.
- An image that was truncated became a small file, with another identity.

## Left open

A backed-up image has a snapshot, and so cannot be deleted with `rm` alone. Letting an unlink drop such snapshots would need a mark in the table of snapshots.
