# Commands for snapshots: from any host, and safe to repeat

## The problem

Only the holder of an image's lease may write its table, hosts never talk to each other, and the holder can change at any step of a command.
A group must also be whole or absent, although each file's table is a write of its own.

## The asker decides, and all work may be done twice

The first design had the next holder finish a request that it found `taken`. That fails for a group: its files may have gone to two hosts, or to none.
It also gives the logic of recovery to a host that nobody is waiting for.

Now a request names one tenure of one incarnation, and that host holds a Pass while it works. So when the lease has moved, the work has ended.
The asker then starts from the top, with the same id. A holder that finds the id on every member says "done". If it finds it on some, it removes those and cuts anew,
which is allowed since the command has not returned. If the asker cannot go on, it undoes each file by that id.

The same repetition serves a restart or a fence of the asker's own daemon: the program draws the id, and sends it again. So there is no saved state.
And since a lost request costs only a repetition, anybody may remove one. That settled a left-over request, one that `cp -a` has copied, and junk.

| Question | Options | Choice |
|---|---|---|
| A directory with more files than a sector lists | a chain of requests; a list in a temporary file; **name the directory** | The holder lists it. It also takes the stopped members, since one core must make the cut. |
| Leases of a group | one by one, each with its Pass; **all leases first, then all Passes in one turn** | The first can deadlock: a release waits for one Pass, and holds up the lease that its owner wants next. |
| Keeping this host's guests out of a rollback | a new state of the image; **hold the LeaseHolder's step** | Every user that wants the lease waits for that already. |

## A slip of the hand

The design let `rm` take the snapshots along. zfs and rbd both refuse, and the nightly backups of a disk are exactly what a mistaken `rm` or `mv` must not take.
So it gives `EPERM`. `ENOTEMPTY`, which rbd uses, makes `rm` say "Directory not empty", and `EBUSY` makes scripts wait and try again.
The check comes before the lease and again under it, since taking the lease would cost a fenced guest its resume. That is one more read of the root page for each unlink.
A rollback to a mistyped name is refused before its lease for the same reason.

## The last 2%

Refusing every `fallocate` there would have weakened P7 on volumes that have no use for the space: the history checker and several other tests fill the volume that way.
So the rule holds only once a volume has had a snapshot. An attribute of the root directory says so. A flag in the slots would have needed a change of the format,
and a feature bit would have been switched on by `atsfs upgrade`. A write of zeros is a guest's write, and is never refused for this.

## Resizing

`atsfs resize` goes the same way. It cannot be a truncate, which would cut off an append that came first. And the mount believes that under one lease only it changes a size,
so a growth by command changes the file's `WriteMark`. A first version counted those in memory, and a restart just afterwards let an append land at the old end.
Now a second `touch` record goes before the new size, and the mark follows the root's `write_count`.

## Measured

A fully allocated image of 4 TiB on a 200 us array with a volatile cache. fio made 1,500 random reads and 1,500 random writes of 4 KiB a second through the mount.
Ten snapshots on the holder, 2.3 s apart. The machine's load was 50 on 32 cores, so each snapshot's slowest request is set beside that of an equally long time with none.

| Where the requests go | A snapshot, ms: median, worst | Slowest request during it: median, worst | With no snapshot |
|---|---:|---:|---:|
| The first 40 GiB | 17, 23 | 3.4, 6.5 | 1.1, 6.7 |
| 80% to a hundredth, 15% to four more | 38, 66 | 4.8, 7.1 | 4.3, 6.5 |
| Evenly over 4 TiB | **203, 550** | 7.7, 12.6 | 5.4, 12.3 |

The first snapshot took 7 to 11 ms. From another host they took 0.23 to 1.04 s, which is the wait for the holder's next heartbeat.

The last row misses the target of 100 ms. A snapshot's readers use no journal, so the seal needs a checkpoint, and there nearly every write dirties a wide leaf of its own.
The times alternated between about 55 and 300 to 550 ms. The likely cause of the long ones is a wait for a routine checkpoint in the background lane; that was not traced.
Hurrying that checkpoint was not tried. The cut comes first, so only a frozen guest notices.

## What the tests showed

- A wrong guess: the checker treated every failure that says "may exist" as a command that might still be running. The mutation `failed_table_keeps_its_viewers` then stayed green.
  So the product has two messages, and only one of them leaves the end open.
- To the simulation's history a rollback is the snapshot's writes, made again. That let the existing checkers judge rollbacks under every fault, with no new rule.
- A group's instant is checked from what it shows: the latest write that any member holds began before the cut, so all that was answered before then is owed to every member.
