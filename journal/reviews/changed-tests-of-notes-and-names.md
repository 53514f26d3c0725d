# The tests that changed with the notes for menders and the rule for names

A second reading of 18f2a340 to 5e11e70e, by somebody who wrote none of it. Three changes were less strict.

| What changed | Verdict |
|---|---|
| `test_a_joiner_takes_no_name_beside_destroyed_slots` was removed as fixed. | **Less strict, and made good.** No test took its place, and its two seeds are green even without the new refusal. Seed 1273648402 is red without it. `test_a_joiner_takes_no_name_beside_slots_that_cannot_be_mended` now asks a real daemon for that refusal. |
| The mutation `futile_zeros_are_not_repeated` was removed, with its guard. | **Less strict.** The rule is still in `Mender::watch_slots`, and no test needs it: its scenario is green without it in 200 seeds. The new wait of a grace seems to do its job there. The scenario itself is unchanged. |
| `test_a_fenced_hosts_slot_is_reused_only_after_the_upgrade` vouches a second time. | **Less strict, and made good.** It is as strict about late writes, but now demands a refusal of a rightful host. The old demand is kept as the test of D229. |
| `name_history_test.cc` lost its cases of clocks, host names and kernel maps. | As strict about safety: we found no refusal that has become a mount. Several mounts have become refusals, which is D117. It takes no fault: seven clean mounts under 3b9bbe59 and a reboot into this version are enough. |
| `test_a_file_whose_name_no_host_knows_is_set_aside_while_hosts_run` makes its files with `--no-mending`. | As strict. That restores its premise, and it asserts the same. |
| `an_operator_sets_aside_a_file_whose_name_nobody_knows` renames the file before the crash. | As strict. It now also meets a copy with an old name. |
| `an_outdated_copy_is_no_reason_to_write_over_a_page_that_may_come_back` keeps host 1 from writing notes. | As strict. Its mutation still breaks it. |
| `Guest::require_cause` excuses a refusal only if the lease was damaged since the guest had the disk. | Stricter. Any earlier damage used to do. |
| `BadSectors` excuses the memory only of lives that begin beside destroyed slots. | Stricter. It used to excuse every host. |
| `BadSectors::tend` notes an outage before it looks whether the page is mended. | The excuse lasts one look longer, 100 ms. That is right, since the page was still bad for part of that time. |
| `FenceWatcher::require_a_need` reads the superblock's copy. | Stricter. It used to check nothing beside a damaged superblock. |
