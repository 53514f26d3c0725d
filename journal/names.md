# A file's name is in its inode

**Result.** A file's one name is in its inode, and a directory's entries are only an index. Every create, rename and unlink
commits with one compare-and-write, and there are no hard links. This holds.

## The problem

Create, rename and rmdir must be atomic across a crash and never leave a file with two names, while
48 hosts create in one directory. Compare-and-write covers one sector, and a rename involves three
things. Decided on paper.

## Options

1. **A lease on the directory, and changes through the journal.** The least new machinery. But 48
   hosts queue for one sector, and a host that stalls with it stops every create in libvirt's one
   pool directory for a stale window.
2. **Entries hold the truth, with an intent record for renames.** Every lookup has to interpret
   intents, and "never two names" becomes something to prove.
3. **The inode holds its one name, and entries are an index.** Two names cannot be represented, every
   change commits in one sector, and a lock covers one name.

We chose 3. It rules out hard links, which VM tools do not need.

Listing shaped the index. One global hash table would make each `readdir` read all of it, and Proxmox
has a directory for each VM. Buckets in allocated blocks were rejected because a late
compare-and-write that expects zeros could land on a freed and zeroed block. So each directory has
one fixed sector, and overflows into a 4 MiB window of a shared table.

## Wrong guesses

- Reading the incoming file before the old one lets a lookup miss both in the middle of a rename.
- We took "linked" to mean "has its name". A directory that a dead host had renamed over is linked
  until someone settles the name, and a peer could create in it. Writing the Spin model found that.

## The protocol in full

A file's one name is in its inode, so a create, rename or unlink commits with one CAW, and no crash can leave two names
for a file. Hash buckets lead from names to inodes, and an entry doubles as the lock on its name:

1. Lock the name, noting the `incoming` file if there is one.
2. CAW the inode. From here the incoming file outranks the file that had the name.
3. Settle: unlink the outranked file, and rewrite the entry from what the inodes say.

Whoever meets a dead host's lock takes it and does step 3. Lookups take no lock. A rename locks both names, in hash
order, and moving a directory to another parent first locks the root's empty name, which prevents cycles. To remove a
directory a host takes its lease and then looks for entries; to add a name a host locks it and then looks at the
directory's lease; so one sees the other. The remover then waits for that lock, and the other gives up all its locks
and waits for the lease. It also resolves the directory's own name, which a dead host's rename may have
taken.
