# A cache of origins, for boot storms

## The problem

Clones shared their origin's map, but no data. When 17 clones booted on each of 12 hosts, each host read the template 17.2 times. The link was full throughout, and running guests' median went from 1.6 to 43 ms.
The limit is one read for each host.

## The options

| Option | Verdict |
|---|---|
| The kernel's page cache | Not built. It is by inode, so clones share nothing, and it answers for a fenced host. |
| A cache on the core alone | Not built. It needs no lock, but every large read of a busy clone would go through one thread. |
| Whole MiBs, or fixed chunks | Not built. A guest's 16 KiB would read more than it asked for, and a chunk can lie in several versions. |
| An entry for each page | Not built. That is 65,536 entries, and 32 look-ups for a read of 128 KiB. |
| **Runs of pages, each as one command read it** | Chosen. They lie in an ordered map under one lock, which is held for a look-up and never for a copy. A read takes the runs that it overlaps, and reads the gaps. |
| Fill it from the guest's buffer, after its read | Never. A guest could change that buffer meanwhile, and so write into other tenants' disks. The array's data goes into the cache first, and is copied out. |
| Fill it through the clone's map | Never, for the same reason: the clone may gain a page between the look-up and the read. The fill reads the block that the origin named. |

## What goes through it

- **Only reads of 16 KiB or more.** A host that has been taken over must answer nothing from memory, so every answer needs a command that was sent after the request, as a hole's does.
  The core's requests share such commands, but a worker sends one for each. A hit on 4 KiB would save no command, and so the flat path of small reads is as it was, but for one comparison.
- **Only from an origin that two clones on this host share.** A lone guest has its own cache, and a host with no clones has none of this.
- Only a read that lies in one version of the origin, and in none of the clone's. The others are rare in a boot.

A run lasts two minutes from its read, and not from its last use. So a misread by the array does not last, and the memory goes back after a storm.
If a run cannot be read, each waiter reads just what it needs.

A fence ended the task that expires runs, while fenced handles kept their origins. Three fences left 798 MiB. The task now empties the cache as it ends.

## What it gains

In three rounds of `./dev bench boot-storm` at 1 ms, on a quiet machine, each host read the template 1.02, 1.04 and 1.03 times, with its heartbeats and the commands that vouch.
The storm took 3.3 to 3.7 s, where the link alone would need 10.9 s for every clone's reads. What the cache costs a read that misses was not measured.

## What is left

- A hit counts towards its image's share as if it had been read.
- Clones that boot more than 256 MiB apart in the template, or two minutes apart, read it again.
