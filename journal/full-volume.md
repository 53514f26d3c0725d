# Searching a full volume

## The problem

A search that found nothing read the whole region table, which is 128 MiB at 256 TiB, and a hungry host began again a quarter of a second
later. With 256 hosts on 1 PiB they read 176 GiB in 43 s, and none had its ENOSPC by then.

## The decision

The slots already count the used blocks, and the free ones that each host holds. So every host can tell what a search could find.

| The slots show | A search reads |
|---|---|
| four unowned regions for each host, or more | as before, until it finds something |
| fewer, and no write has been waiting | 2,048 regions |
| fewer, and a write waits | its share of the table, among the hungry hosts |
| a region that a peer offers | that region, and 128 others |
| no unowned free block | 128 regions |

A write is refused when the slots promise nothing, and either count every block as used or were followed by a whole lap of the table.
The 128 regions must bear the count out. The lap is for counts that are wrong, as with a damaged region; at 120 hosts it takes about 30 s.

Letting one host search for all was rejected. It would be a role to take over, and 120 hosts would wait for one connection.

## Trials

All are in the simulation, with 120 hosts and 262,144 regions on the limited array.

| Every host writes until 300 scattered regions are gone | Longest wait | Tables read |
|---|---:|---:|
| A share each, from a random place after each find | 7.2 s | 29.6 |
| **A share each, always going on from the last read** | 1.2 to 1.9 s | 5.0 to 7.9 |
| Then each host tries once more | 0.04 to 0.08 s | 0.06 |

A wrong guess about the first row was that hosts piled up behind each other's finds. It was the opposite. A host left a rich part of the table at
its first find, and stayed in poor ones, so a rich part was only eaten from its edge.

| One region is left, and each host wants one block | Longest wait | Tables read |
|---|---:|---:|
| No offers (the stay of the last row) | | 86.9 |
| Offers, and a region stays for 2 s divided by the hungry hosts, 0.5 s at most | 10.3 s | 0.65 |
| **Offers, and it stays for 0.5 s divided by the hungry hosts** | 4.2 to 5.2 s | 0.24 to 0.31 |

It used to stay for 0.5 s, which would be a minute for 120 hosts.
