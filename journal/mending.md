# Mending a page while hosts run

**The problem.** A claim has one copy, a compare-and-write cannot heal a sector that cannot be read, and the only program that
wrote plainly needed every host gone. One bad 4 KiB under the root directory failed every open, and one under the slots hung eight
hosts. The cure was to stop all guests. The simulated array could not even show it, since its medium error never healed.

## What was considered

| Design | Why not |
|---|---|
| Two or three copies of each claim | Two sectors cannot be swapped by one command, so each claim would need a majority of three. It also takes a new format. |
| An elected mender writes the finished page plainly, while all others keep off it | Safety then rests on the election and on fencing a stalled mender. Each host needs a gate on its commands for that page, and the claims must fit in its slot: a lease has 507 bytes, and a slot has 40 to spare. |
| Each owner writes over its own sector | It is enough for a live host's slot and an owned region. It cannot say that a sector has no owner, or join the readers of a lease. |
| Marking a lost region wholly used | It is safe at once, but leaks up to 8 GiB until a repair, so the volume is never mended. |
| A second copy of each inode on the LUN | Every create and rename would cost another claim, and a crash between the two leaves the copy stale anyway. |

None of these was built, but for the last, as a copy that no request waits for: see [every field](mended-fields.md).

## What was chosen

**The plain write makes no claim.** It writes zeros, which are damage. So a late one is only more damage, which the rest must bear
anyway, and no election is needed for safety. Turns are taken only so that menders do not spoil each other's work.

**The damaged sector is the ballot box.** A draft is a record whose checksum is XORed with the call's number. It holds a whole
lease, old code takes it for damage, and it cannot recur, as zeros can. The slots carry only the call and the answer: 15 bytes.

**Memory is kept below the claims.** Every command for a claim passes one place, so leases, regions, locks and name locks needed
no change. A claim is forgotten before its release is sent, and a host answers only with no command for that page on its way.
`spec/mending.pml` fails without either, and so do two scenarios.

**Inodes come from memory, and are proved by the name's hash in its bucket.** Setting them aside, as the repair does, would be
useless for the page that matters most: it has the root and the first three files, which are likely the directory of all images.

**Zeros are written only if they lose nothing.** An unreadable page may come back. It must have been unreadable for two
heartbeats, for every host, between two readable pages, and some host must remember its inodes.

**A slot costs one reset.** Nothing else shows that a life which nobody saw has drained. It waits a grace first if any key has no slot.

## Wrong guesses, and what found them

| Guess | What happened |
|---|---|
| A region's owner can add its bitmap to a draft, as a lease's holder does | Found on paper. If it then dies, its replay skips the draft, and the stale bitmap becomes the record. So it puts its region back by itself. |
| A joiner need not care for damaged slots | The scenario of a cold start had two live slots with one name. A joiner now waits for them, unless it has just replaced its own predecessor. |
| A host must not answer until it has inherited its claims | 9 of 900 seeds: the inheriting waited for the mending, and the mending for the answer. It acts on nothing that it has not read, so it may answer. |
| A free slot can be put back as a peer last saw it | Seed 70000126: a life of 18 ms had adopted a lease, unseen, and its successor had replaced its key. Every free slot's number now jumps by 1,024. |
| The count of used space survives in the peers' copies | 5 of 150 seeds. It is now counted again from the regions and journals, twice, and a free slot takes the difference. |
| A page that reads in part is bad in part | Another host's zeros had healed it between two reads, and a write of 7 sectors followed. The failed sectors are read again. |
| A request can wait by the clock | A jump of the clock failed it at once. It waits in healthy time. |
| A failure to mend can bind all requests for a grace | A passing read error then outlasted its cause. Only a verdict binds later requests. |

## `check` stays on one core

The target was a minute for 256 TiB and 15,000 images. At 90% full it took 14.9 s and 15.1 s, with 11 to 12 s of CPU and 237 MiB, on a machine
at load 70. So it was not made parallel. A lost region costs its mender about that reading of the maps.

## What is left

- A lone host whose paths are all replaced while its slot is unreadable cannot write the zeros, since no slot names those paths.
  Any other host that mounts does it.
- An unwritable sector is not remapped. Real arrays do that themselves.
- A mended directory always counts as overflowed, so its listing reads the shared table.

## Damage that a takeover meets

Here birch is taking ash over, as in [the worked example](../docs/takeover.md).

**A record that the journal names seems damaged.** birch proves it by a CAW of those bytes over themselves, which no misread can fool. A destroyed region
needs no records: nobody takes it, and it is [rebuilt](../docs/repair.md#mending) from the maps. A map page that is destroyed in both copies fails only its own file. For a destroyed lease, nothing is to be done if the file's last record is a release. If it is not, a root page that lacks a record shows that ash still held the file, and birch
applies them all. Otherwise the map must lack nothing. In any other case birch yields, and the takeover is tried again every few heartbeats. The page that ends the journal is read three times.

**One copy of the page that ends the journal cannot be read.** If the other holds an older page, that page was never acknowledged, and the first replay goes on. Zeros show nothing.
A later one waits for the array or a repair, since the first may have applied half of that page.
