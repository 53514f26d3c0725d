# The tests that changed with the ring proxies and the answers' proxies

The verdicts are model-labelled, by a reader who did not write the changes. None of the changes hides a fault, and the simulated array did not change.

| Test | Change | Verdict |
|---|---|---|
| `pretend_swap.cc` | A proxy's first thread is not the core. | As strict: a touch by the daemon's core still counts. |
| `test_no_restart_waits_for_the_last_daemons_memory_to_be_unmapped` | Looks for another mapping. | Stricter: it also demands that the daemon maps no guest. |
| `test_a_dead_guests_memory_is_not_freed_on_the_daemons_own_thread` | Compares with its own time to free as much. | As strict, since the case without the guard still sees the fault. It now compares two processes' times, yet passed 14 of 14 runs under load. |
| The guard `guests_data_is_copied` | Removed. | Right: the daemon has no pointer to lend. Its unit test stays. |
| `pace_test.cc`, `mapping_test.cc`, `Lane.ACrowdNeedsAnotherBusyGuest` | Removed with their code. | Right. |
| The expected failures of T1, T3 and T4 | Moved to `test_ring_proxies.py`. | The same loads and limits. T4's sees only the mapping, and `test_guests_cgroups.py` sees the charge. |
| The expected failure of T2 | Moved to `test_answer_proxies.py`, and waits 60 s in place of 5 s. | Stricter: the page stays locked throughout, and the next daemon must serve. |
| `test_a_read_into_a_locked_page_holds_up_no_other_user` | The waiting task must be a proxy. | As strict. |
| `test_a_restart_is_refused_while_an_answer_waits_for_a_locked_page` | Root reads. | As strict for what is still refused. The new tests send signals, so they do not show that `atsfs restart` now agrees beside another user's stuck read. |
