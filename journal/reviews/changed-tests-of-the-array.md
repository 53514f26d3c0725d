# The tests that changed with initiator names, paths and timed fencing

A second reading of f90c2aad, 2dcfa6d1, 923f1709 and 24ebf32a. The verdicts are model-labelled. The simulated array was not changed.

| Test | Change | Verdict |
|---|---|---|
| `test_no_write_lands_that_a_command_left` | It releases the writes while the observer has a key, on four arrays. | As strict. Its old form passes too. |
| `test_no_write_lands_after_an_older_versions_format` | The fenced host is an older version too. | As strict. Its old form passes too. |
| The users of `Site.admits` | Some first mounts are refused, and then vouched for. | The checks of late writes are unchanged. That such a newcomer needs no word is no longer true, which is a recorded cost. |
| `test_a_fenced_hosts_slot_is_reused_only_after_the_upgrade` | One word, not two. | Stricter. |
| `test_renumbered_groups.py` | One array admits two more names. | As strict. They are a recorded cost. |
| `test_logins_that_are_swallowed...` | Its bound of 25 s went to a unit test, as 20 s. | As strict together, but no real process is held to that time. |
| `test_sixteen_paths_can_all_go_and_come_back` | One try of 120 s, not four of 15 s. | As strict about the hang, which a unit test now shows every time. **Weaker about time.** Its old form passed, in one run. |
| `test_a_host_boots_although_dead_hosts_keys_fill_the_lun` | It reads a file back, and waits 300 s, not 120, with a shorter grace. | The old one gave up at a warning, so it had to change. **Weaker about time.** With the default grace the mount took 72 s. |
| Seventeen restarts; one word before the upgrade; an older spare's restart | Moved out of the known issues. | As strict. |
| `test_check_reports_a_bad_page_of_former_hosts` | Removed. | A stricter one is in `test_one_bad_sector.py`. |
| `test_no_write_lands_that_an_older_versions_command_left` | The older version formats first. | The check is the same, and is still expected to fail. |
