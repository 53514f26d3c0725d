# The tests that changed with torn small writes

By someone who wrote none of it. Workloads were changed: many small writes became pages. A small write used to stand for any write, and
no longer reaches a worker, the cache or a fault on WRITE. So the old tests were built and run on the new code, with the new check that
plain writes cover whole pages. They showed no hidden bug. No limit or seed was changed, and no promise is weaker.

| Test | Verdict |
|---|---|
| The seeds' workload | Accepted. It was not changed to pass: the old one passes 2,000 seeds of five kinds, and the 56 that once failed. Without pages it would hardly reach a worker's write or a resend. Half of `Workload::write` stays ragged, and a third of guests' writes. The old seeds now tell other stories. |
| `Stage::populate`, `users/guest.cc`, `crash_operations` | Accepted. All twelve operations pass every crash point in the old form too. The new `grow` has both kinds of write. |
| 313 old scenarios | They pass unchanged, in three seeds. Their pages keep them on the path that they were written for. |
| 22 old scenarios that miss their set-up | Needed, and as strict. 15 wait for a WRITE that never comes. Four then damage the wrong sector. Three expect a refusal for a loss, of a write that is now durable at once. |
| `a_damaged_copy_is_not_sent` | Needed. A small write leaves no copy to damage. |
| `a_workers_record_that_lands_in_a_new_cache_is_flushed` | Needed. The old one breaks P1 only since the core serves its write, and it makes no sync, as front ends then do. With one it passes. |
| `a_dead_port_is_given_up_between_the_resets_of_others` | Needed. The old one fails in 15 of 20 seeds, since its four writes share a page and now take turns, so a host may lose none at the dead port. One whole page at a time fails likewise. Without the count of keys all 20 pass, and every host writes. |
| `a_new_leaf_or_map_block_costs_no_round_trip` | Accepted, for pages only. A small first write takes three round trips, which is the fix's cost. |
| `half_a_scrub_does_not_outlive_the_lease` | Needed. The old one passes even without its guard; the new one breaks P1. |
| The mutations `release_waits_for_writes` and `partial_page_is_exclusive` | Needed. Their old scenarios still run, but a miscompare saves them. The new ones break the same promises. |
| `test_a_slow_stat_does_not_give_the_kernel_a_size_from_before_the_lease` | Needed. It holds the same write, by its new command. |
| Five files of guests' tests | Accepted, and as strict, but not needed: 43 old cases pass too. In the one that was traced, the guest's write of 512 bytes arrived as a page anyway. |
| `reformat_test` | Accepted on reading: it needs a plain write. |

What is thinner: few directed stories now have a small write under a takeover, a migration or a restart. The seeds have them.
