# A check of the promises at 9cc35496

An independent test recorded clients' requests on real daemons under faults, on four cores. No run lost data or read wrong bytes.

| Runs | Result |
|---|---|
| Mixed load, busy hosts, snapshots and names, one new seed each | Green |
| Migrations, on two seeds that had been red and a new one | Green. The earlier alarms came from an imitation of QEMU that did not seek at `cont`. QEMU 7.2 with no locks was refused as a left-over target in 16 of 16 variants. |
| Clones and flattening against a model, three seeds | Two green. In the third the test's own process outlived its host's crash, and was rightly refused. |
| Destroyed pages, four seeds | All red. Twice [a handoff was forgotten](../bugs/a-bad-page-ends-a-handoff.md). The rest were D90, and a checker that took a mender's writes for a takeover. |
| Fourteen sabotages of the record | All caught |

It did not cover 48 hosts, failing paths or the default deadlines, and it came before the fixes that followed that commit.
