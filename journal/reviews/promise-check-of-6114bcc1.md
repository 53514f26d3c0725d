# A check of the promises at 6114bcc1

[The checker of 1c06c9fa](promise-check-of-1c06c9fa.md) ran again with new seeds, after the fixes that followed it. All twelve runs were green, and both sabotages were caught.
It leaves out what it left out then, among that real QEMU and libvirt.

| Part | Seed | Calls | Busy guests' requests | Faults |
|---|---|---:|---:|---:|
| albums | 15100006 | 23413 | 0 | 92 |
| busy | 15100008 | 21460 | 1440856 | 82 |
| damage | 15100005 | 32810 | 0 | 54 |
| defaults | 15100001 | 2684 | 594596 | 5 |
| fleet | 15100013 | 348976 | 0 | 54 |
| mixed | 15100002 | 335271 | 0 | 143 |
| moves | 15100007 | 32814 | 0 | 78 |
| names | 15100009 | 30537 | 359186 | 87 |
| paths | 15100010 | 7202 | 236886 | 51 |
| races | 15100003 | 18014 | 0 | 172 |
| races-damage | 15100004 | 19988 | 0 | 69 |
| racks | 15100011 | 60833 | 364073 | 39 |

`fleet` had 48 hosts, 6,000 images on 200 TiB, and a stall of 90 s.

An independent test of older volumes ran on the same commit. c9a541fd and 3b9bbe59 filled volumes and crashed on them, and 3b9bbe59 made streams. All eleven cases were whole.
