# A check of the promises at f325bdbb

An independent test recorded clients' requests on real daemons, while hosts were killed, paused, cut off and restarted, and judged the record.
It judged 24 runs, with 859,000 calls, 1.4 million requests of busy guests, 3,200 faults and 218 destroyed pages. Fourteen were green and ten red.
Four more did not start, since the checker mishandled `--allow-no-digests`. A second test destroyed 70 pages that hosts had forgotten, and was green.

New this time: real QEMU on raw images, qcow2 and overlays, with migrations, saves, rivals and backups; and SQLite across hosts. Two sabotages of these were caught.
Green runs include 48 hosts with 6,000 images and four writes stalled for 90 s, 90 s outages at the default deadlines, and real clients under destroyed pages.

## Bugs

Each was repeated by a test with a control.

1. `rm` and `atsfs resume` overlap, and both succeed. The guest's confirmed writes then go to a deleted file. Found in the record.
2. A snapshot is deleted under a cut-off host's overlay, if its lock record is destroyed or another host takes that slot. Found by reading.
3. A fenced rollback grows the image. It then claims a plain refusal, or wipes what was written since. Found in the record.
4. An orderly restart beside a bad lock record takes a program's lock. Found by reading.

## The red runs

| Seeds | Alarm | Cause |
|---|---|---|
| 13401009, twice | A guest wrote a deleted disk | Product: bug 1 |
| 13401110 | No order explained an image | Product: bug 3 |
| 13401110 | The same, for another | Two overlapping deletes of one snapshot both reported success. Nothing was lost |
| 13402220 | A takeover with no need | Product: a mender's, known issue D315 |
| 13401009, first run | Handles worked after a takeover; a lock was refused with no holder | Checker: it had not recorded two resumes of its own. The lock rightly stood, since three recoverers in a row were struck |
| 13400302, 13400403, 13400807 | A source could not go on after a migration | Client: its target still had QEMU's lock. With that corrected, the first and third were run again, and were green |
| 13400302 | Healthy hosts were taken over | Checker: its new reader of slots did not know a mender's first write |
| 13401312 | `rm` gave `EPERM` | A snapshot came 0.8 s after its command's machine had died, as M5 allows |
| 13401514 | An open gave `EIO` | Client: one process acted as several guests, and stayed refused, as D10 says |
| 13401917 | Writes gave `EBUSY` | A peer had shrunk the open file, as documented |

No limit was loosened for any of them.

## The earlier check's allowances

These verdicts are model-labelled: a language model made them, and no person has checked them.

| Allowance | Verdict |
|---|---|
| A peer's write of a destroyed slot is no takeover, if its host is preempted later | Too loose: every takeover begins so. The slot's own bytes now decide |
| D90's refusal of `flatten` is excused, and so is any clone that is "too deep" | Too loose for V4 and V1. The first is out, and depth is counted |
| No online `check` in a run that destroys pages | Too loose for J2. It now runs between losses |
| An interrupted `receive`, or a successful rollback, may act in three steps | Too loose. Taking it out showed bug 3 |
| Beside a fault, a snapshot's delete may succeed with none, or act although it failed | Too loose. Taken out |
| D228 is excused and D227 avoided | Too loose. Taken out |
| Where commands race, any takeover counts as needed | Too loose for C4. The recoverer must now have a call under way, which is still lenient |
| A failed `protect`, `unprotect` or `resize` beside a fence may have acted | Kept: a fenced change has no known outcome |
| The maps' reader skips a copy that the test destroyed; guards are lifted before the last fill; a restart in a command counts as a restart | Kept: none excuses an answer |

## Not checked

libvirt, Proxmox, real QEMU on sockets, kernel devices, timed fencing, upgrades and offline repair. Of quotas only the upper bound was judged.
The promises on monitoring, security and most tools have no judge. Five older kinds of run still do not ask who needed a takeover.
