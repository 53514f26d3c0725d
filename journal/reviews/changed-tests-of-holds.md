# A second reading of the tests of what guests keep

These verdicts are model-labelled. The reader did not write the changes.

| Test | Change | Verdict |
|---|---|---|
| `an_unreadable_qcow2_header_leaves_no_table_exposed` | It required a plain write after a minute, and now forbids one. | Stricter. The old demand was the bug, and plain writes are still required once the header can be read. |
| `test_tpm_state.py` | One expected failure became a refusal on one path, and a migration between two exports. | Stricter. Both now check the counter after a boot. |
| `slow_start.py` and its callers | Fewer migrations are slowed. | Stricter. |
| `bare_journey.py`, a refusal during a fault | The source's log must show its known cause. | Stricter. |
| `bare_journey.py`, `--from` | It uses `--ticket` if told that the host has two guests. | A little weaker, as read. It does not check that there is a second guest, so a wrong refusal passes. |
| Expected failures for paused arrivals, overlays, restored guests and snapshots | They became plain tests. | As strict, or stricter. |
| `test_a_host_that_has_just_mounted_takes_the_guest_of_a_fenced_source` | It stalls heartbeats as well as the release. | The fault is harsher, but the test is a little weaker, as read: a held heartbeat can start the takeover before the switchover. Both forms passed five times of five. |

The simulated array was not changed.
