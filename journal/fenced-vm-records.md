# The fence guards each change of a VM's record

**The problem.** A host whose daemon had been paused through its takeover removed the kept XML of VMs that ran elsewhere by then, and its own note that they had moved. `virsh start` then booted an old definition.
An independent review of the design saw it in 3 of 8 rounds. It was the third bug of one shape: the hook learns a fact, and then makes a call on the mount. That call waits through the takeover, and the host's *next* incarnation carries it out.
The LUN's fence has no say, since that incarnation has a good key.

## Options

| Option | Outcome |
|---|---|
| Find the file, ask the daemon again, rename the file aside, and put it back if it is another | [It was built first](bugs/stalled-follower-erases-a-recovery.md), and is gone. It covered one of seven places, and a crash between its renames lost the record. |
| Prove each answer by a read of the LUN | The answer is then true when it is given, and the change can still come any time later. The marks must also be answered during a stall. |
| Change records through a directory's descriptor from before the fence | FUSE sends no descriptor with an unlink or a rename. |
| One leased file for each VM, changed in place, with runs that the manager declares | The review's design. It would also replace the stamps and the guessing of disks. It changes the lease's format, the daemon's saved state and every reader of `.domains`, and needs a way for running guests to be declared. It was not built. |
| **Name the incarnation in each change** | Chosen. It gives that design's rule for stale hosts, and changes nothing on the disk. |

## How it works

The hook asks its daemon for the host's *life* first, and only then learns what justifies a change. It sends each rename and removal to the daemon with that life (`atsfs_hook/lives.py`).
The daemon refuses another life than its present one, and otherwise uses that incarnation's key. If it has been taken over and does not know yet, the array refuses the write. So an answer from memory can do no harm.
A new XML is written as a draft in the host's own directory, which nobody reads, and takes effect by such a rename.

A guest can also leave with no fence, by a migration. So a removal of another host's record names the inode that was found before the daemon was asked, and the core compares that under the name's lock.
A guest that a fence has stopped keeps no XML, since a peer may have claimed it.

## What it found

By reading, a recovery had the same fault. A claimant that was held up, and whose claim a third host took, removed both hosts' notes when its own start failed.

## Costs

- One more question to the daemon for each change, and one every look while a guest is stopped.
- A restart of the daemon ends a life too. The follower tries again. A recovery fails, and its claim stays, so `atsfs vm recover` now takes this host's own claims.
- The hook keeps no record until its daemon has been reloaded into the same version, or on a volume that root has not mounted.

The guesses of `doubts.py` and `evidence.py` remain. They only ever refuse a recovery.

**Test.** `tests/filesystem/test_fenced_vm_records.py`.
