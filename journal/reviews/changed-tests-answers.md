# The tests that changed with files' ends, the stopped clock and racing names

By someone who wrote none of it. No limit or seed was changed. Three workloads were, since a write past the end now takes two
journal pages. The 17 cases on real processes that are new, or were known issues, fail on the old programs for the reasons that they
give, and pass on the new. Each mutation below was run, and breaks its promise in the first seed.

| Test | Verdict |
|---|---|
| `a_new_leaf_or_map_block_costs_no_round_trip` | Needed, but narrower. It holds its limit only for an image that has its size. Growth costs a second round trip, which is the fix's recorded cost; no test keeps it from costing a third. |
| `half_a_replay_needs_the_page_that_it_applied` | As strict. Its last page must map a block, and would now hold only the size. `later_replay_needs_both_copies` still breaks P2. |
| `a_block_is_durably_zero_before_it_is_mapped` | As strict. All 20 blocks now lie within the file. `zeroing_is_flushed` still breaks P6. |
| `answers_from_memory_cost_a_round_trip_and_wait_for_no_heartbeat` | Needed. The old one required the bug: an answer with no command. The new one keeps the limit of 10 ms, and breaks P3 without `no_clock_vouches_for_memory`. |
| The mutation `worker_needs_a_recent_heartbeat` | Rightly replaced: a worker's own read now keeps P3, and `workers_memory_is_vouched_for` breaks it. The old scenario still runs. |
| The mutation `takeover_outwaits_memory` | It can no longer fail, since no host of this version relies on that wait. Its scenario still runs, and breaks P10 without `memory_is_vouched_for`. But the wait still protects hosts of 0.2, and no mutation now shows that it is made. |
| The unit test of `occupies_directory` | Gone with its function, whose rule was the bug. `rmdir_sees_locked_names` still breaks P2. `spec/names.pml` still models the old rule, in which a remover gives up at a locked name and does not wait. |
| The known issues that became tests | As strict. The test of `rmdir` now also requires that it succeeds. |

No promise is weaker. Three statements say more than holds: that a first write is one round trip, which is so only within a file's
size; that a write which fails with ENOSPC [has made no part](../bugs/failed-append-leaves-a-part.md); and that the promises
[hold whatever clocks do](../bugs/stopped-clock.md). The known issue of long asynchronous writes has no test.
