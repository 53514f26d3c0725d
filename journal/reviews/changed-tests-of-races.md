# A second reading of the tests that raced, and of the others changed from 1c06c9fa to e4a69074

These verdicts are model-labelled. The reader did not write the changes. "Red" means that the new test was run against the programs or checkers of 1c06c9fa, and failed. The other verdicts are by reading.

| Commit | Test | Verdict |
|---|---|---|
| 45ceee21 | The set-up of `test_fenced_switchovers.py` | It awaited a reply that QEMU may withhold, so it was wrong. Stricter now: it waits for the header's read, where it slept. |
| eca6ac05 | Held writes in `test_kernel_devices.py` and `test_kernel_workers.py` | They raced the kernel's abort, and took metadata for data. As strict: the guarded assertions are the same, and the cases without a guard must still see a write land. |
| 537a3dd0, d76d9ff2 | Four tests in `test_export_restart.py` stop QEMU between two endings | **Weaker, and the old tests were not wrong.** They now miss a real hang, D40. The reader objected, since no test showed it for an orderly stop. Both endings are now expected failures, and were seen to fail. A stop that waits for the handshake is possible, and was not built. The test of the claim is red. |
| cae3d531 | The histories' suspensions | The old check was wrong about a documented `EIO`. Only that error is excused. Its story is red. |
| a83c00f8 | The histories' short reads | The old check was wrong before a resume; both stories are red. A little weaker: a read of just one MiB is excused beside failing commands, though the run need not have hit it, and also if a resume is its handle's next event. |
| 608ae4df, 70d43c78 | The histories' migrations and races | No run had failed. The loads only gain events, and no check or fault changed. A run that lacks a kind of migration goes on for longer, without faults, and still fails if it gets none. |
| d3d7a523 | An append by QEMU's namesake | An expected failure became a plain test, with one more way. Stricter. Red. |
| 3b335a62 | An unmount beside a locked page | Likewise, with five ways. Its limit rose from 5 s to 120 s, which is the unit's own; the cases took 4 to 15 s. It shows that the unmount ends, not that it is quick. Red in the one way that was tried. |
| 839b79d7 | Writes that wait for a handoff | A scenario replaces a seed that had aged. It bounds each wait from both sides, so it is stricter. Only its author has seen it red. |
| e2f89023 | The fields of `du` | One more is checked, against the quota. Stricter. Red. |
| af6ee2d3 | A linked flash | An expected failure became a plain test, which also reads the data. Stricter. Red. |
| 5a2104b4 | The snapshot of a host that is long away | Likewise. Red. `SnapshotHolds::Saved` may now grow, which is right: a shelf keeps each record's size. |
| 7e88f5c3 | libvirt's set-up | It keeps other tests' volumes out. No assertion changed. |
| abfb63ad | The size of a seed's LUN | It grows only where the format would refuse it. As strict. |
| b9b44a5a, 240fb356, b1162fcc | What damage excuses in the simulation | Stricter than at 1c06c9fa for delays and resets. Two of the new checks were eased after a red seed: one more reset beside a takeover, and no witness in a read of one slot. The second excuses a real refusal, which is D65. |
| 0d1a50c9, b1162fcc | `test_simulation.py` leaves out two scenarios | Both are new, and run as expected failures. |
| 36e934e8 | A fence that undoes an image's growth | It counted a background write as the size's record, so it was wrong. Stricter: it holds the data, or else a write of metadata after it, and asserts the same. |
| e4a69074 | `df` beside a bad slot and region | It follows the product: an unknown figure is a size of 0, where it was `EIO`. As strict, since any figure must still be right. |
| d3f07da5 | The changelog's budget of words | Raised from 2,770 to 3,000. Weaker, but no fault test. |
| 53a2cdf1 | The guide lowers the weight of `machine.slice` | Sound. The test runs the guide's own block, so it has no protection that an operator lacks, and its limits are the same. A reader on Debian 12 would have skipped that line, and the guide now says to run it. Nothing checks the weight itself, and the package does not set it. |
