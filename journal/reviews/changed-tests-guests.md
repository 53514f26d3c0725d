# The tests that changed with stale reads, QEMU's seek, `atsfs cp` and replayed requests

By someone who wrote none of it. No limit, timing, workload or seed was changed, and no promise is weaker.

| Test | Verdict |
|---|---|
| `test_source_never_writes_again_though_the_targets_host_is_killed` | Accepted. The old one was right to fail now and then: the source did read its target's blocks, and the system was fixed. With qcow2 it then had to change, since QEMU now refuses the `cont`. It passed 35 of 35 cases. |
| The same, for strictness | It forbids WRONG DATA outright, and still asks who wrote and whether the target's blocks are whole. Its three qcow2 cases fail without the fix. But they no longer reach a write, and a raw case may stop at a read. So the refusal of that write after the target's death now rests on the scenario `a_source_that_has_let_go_stays_out_though_its_target_dies`. |
| `tests/tree/saved_layouts.txt` | It follows two added fields. Guests went on when the older daemon was replaced by the newer. |

The new tests of real processes were run on the programs of c8361e0. All 33 cases that show a defect failed there, and the six that
forbid too wide a refusal passed. The three that remove a guard were not run. `AnUnansweredRequestKeepsEveryRingUnsettled` fails with its fix taken out.
