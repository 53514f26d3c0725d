# A check of the promises at ed8c2640

An independent test recorded clients' requests on real daemons under faults, on six cores. It judged 32 runs, with 840,000 calls, 1.9 million requests of busy guests
and 3,400 faults. None lost saved data or read wrong bytes. Nineteen were green and thirteen red. Two more runs could not be judged.
Six runs of a second test destroyed 378 pages after some or all hosts had forgotten them, and three of those were red.

New this time: snapshots, rollbacks, receives, resizes, clones, protection and guests race on one image, and one order must explain all answers. A model follows names and rights.
Daemons are killed or evicted in mid-command, pages are destroyed while hosts die, and journals and caches are small. Four sabotages of the new judges were all caught.

Green runs include 48 hosts with 6,000 images on seed 7629803, which had been red, the default deadlines with 90 s outages, failing paths, nine hosts of which many die together, and spare machines.

## Bugs

Each was repeated by a test with a control.

| Bug | How it was found |
|---|---|
| An `unprotect` is repeated after a crash, and undoes a later `protect` | By reading |
| A mended lease protects an image that was unprotected and written since | The three red runs of the second test |
| `receive` takes an image that a peer has resized for a plain file, and refuses it falsely | In the recorded refusals |
| A bad page gets an unrelated stalled host taken over after the grace, which the reference does not list | C4 |

## The red runs

| Seeds | Alarm | Cause |
|---|---|---|
| 9911518 | Protection came back | Product: D228, or the second bug |
| 9912022, 9912728 | A restart beside a destroyed lease or slot cost guests their disks | Product: D65. In the first, an orderly restart was enough |
| 9911821, 9912325, 9912728 | A takeover with no need | Each came while a page was bad: the fourth bug. In 9912325 a rival's lock may have been the need |
| 9912123, 9912728 | Nine takeovers before the grace | Probably the checker, but not proved. In each the slot was destroyed while its daemon was down, and no peer preempted it. The array's log cannot tell a mender's draft from a takeover |
| 9911012 | The same, twice | Checker: drafts. Green when judged again |
| 9911821 | An online check failed | Checker: it rightly saw a destroyed page |
| 9910810, 9911720 | The volume filled early | Checker: a handoff or snapshots had kept files from its deletion. The second was run again, and was green |
| 9912829 | No order explained an image | Checker: it overlooked that `receive` had said "was received, but". Green when judged again |
| 9910001, 9910102, 9910203 | A client ended early | Checker: a mistake in a new client |

The checker crashed on the first run of 9912224, by reading a destroyed copy of a map page; the second was green. In the first run of 9912123 it destroyed a page of slots while a page of events
was still bad. That is beyond the promise. The slots then stayed unmended, and a dead host could not mount until the run timed out.

## Not checked

Real QEMU under faults, libvirt, Proxmox, kernel devices, timed fencing, upgrades and mixed versions, offline repair and destroyed attributes. Of quotas only the upper bound was judged.
Groups of snapshots did not race with other commands. The promises on monitoring, security and most tools have no judge.
