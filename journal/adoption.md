# A restarted daemon adopts its claims

**Result.** A restarted daemon passes its predecessor's claims on open files to itself, by one compare-and-write each and in the
same tenure, so no peer finds them free. With 125 images a whole restart took 137 round trips. This holds.

## The problem

A restarted daemon is its predecessor's recoverer, and the last step of a recovery makes every claim of
that life void at once. An export then took its lease again, and whoever was polling for it could come first.
With a peer that keeps asking, and the adoption switched off, that happens in
`a_restart_keeps_its_leases_and_locks` and in `test_a_peer_that_keeps_asking_never_gets_the_image_of_a_restarting_host`.
Taking claims again could never have served for a mount: an unlinked file that is open is freed by the
sweep, and a lock that was free for a moment has not been held.

## The options

**Keep the incarnation, and give its slot a new key.** One CAW, however many images, and regions carry over too.
It was not built. A slot would go from `fencing` back to `live`, and peers rely on a drained incarnation never
writing again. And everything would carry over, wanted or not: name locks, regions and leases that the
new process has never heard of, which nothing could find short of a scan.

**Name an heir in the slot**, and let peers follow the pointer. Every test of a claim would need the
chain, the slot could not be reused while anything pointed through it, and it changes the format. Not built.

**Pass each claim by a CAW of its own**, after the replay and before `recovered`. Until then no peer may
touch it, and afterwards no replay will, since it names another owner. Nothing changes in the format, and a peer
of an older version needs to know nothing. This is what was built.

A successor that is killed halfway leaves some claims with the first life and some with the second. The third
recovers both, and passes on whatever names either. It then reads the records to learn what it holds, so
it needs no account of who passed what, nor of a CAW whose reply was lost.

## The tenure goes on

Every other new owner raises the tenure. Here that would tell a migration's target, which remembers the
tenure in which it opened the image, that another guest had written since, and each restart of the source's daemon
would fail its migrations. So the tenure stays, and the first change in the new life writes no second `touch`.

That has a trap. A root page says that it reflects its tenure's records up to some sequence, and a new
life's journal began at 0: the next replay skipped the size that a synced write had given the file. So an heir's journal
begins at the highest such sequence among its roots. That costs one heartbeat, where rewriting the roots would cost two writes for each image.

Two questions were answered by reading a record and then the slots, with no CAW to confirm it: `F_GETLK`,
and whether a deleted file still has a reader. "Its holder has ended" no longer means "nobody holds it", so both read the record again.

## What it costs

In the simulation, with 1 ms for each command, 32 in flight, and 125 images that have all made a first write
since the last checkpoint (`a_restart_with_125_images_takes_few_round_trips`), in round trips:

| | |
|---|---:|
| logging in, asking what the LUN is, registering, joining | 29 |
| fencing the predecessor | 6 |
| sending its unflushed writes again | 4 |
| reading and replaying its journal | 39 |
| **passing 125 leases** | **8** |
| ending the recovery, and taking the name | 5 |
| **loading 125 leases, inodes and roots, and moving the journal** | **17** |
| every guest's first write | 9 |
| in all | 117 |

That is a quarter of the half second that a restart may take, and about half of it is set by the depth of the queue and
not by steps in series, so nothing was made more complicated to shorten it. Opening a file and taking its
lease cost no command afterwards.

**Added later.** The heir now also looks up each image's name, to finish a rename over it that the kill cut short. That makes 137.

## When every host slot is taken

The successor then starts in a rescue slot, and at first adopted nothing. A spare slot would not help the volumes that exist,
and claims that named a future life would stand for ever if it never came. So writers and locks pass to the rescue slot. The CAW that ends the
recovery puts the successor's next life straight into the slot, and they pass to that before the rescue slot is left.

A lease has no place for a rescue slot's reader. So the next life's number is 255 higher, which gives it the same mark, and
readers need no passing. Its first sweep removes the marks on files that it did not adopt. Nothing changes in the format.

## What is not adopted

- Nothing, if a peer got to the recovery first. If unflushed writes may be lost, the claims are passed and then given back before the mount returns.
- Nothing, if every host slot is taken and the volume has timed fencing. A host would have two slots for a moment, and no key would stop it if it lost one.
- A claim whose CAW the array refuses. It lapses as before, and the front end is told so.
- A handoff's name for a target that has not yet opened the image: no list leads to that lease. It passes [at the next open](bugs/name-lost-at-a-restart.md).
