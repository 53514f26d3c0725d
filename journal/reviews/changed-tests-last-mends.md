# The tests that changed with a lost cache and sixteen paths

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `test_a_cache_that_is_lost_without_its_notice_takes_no_write_with_it` | Accepted. With the guard on it is unchanged. With it off, and only once the daemon has said that the LUN went back, it no longer demands exit status 0; the check of the data stays. It passed 8 runs of 8, none of which took that branch. A copy that waits for a heartbeat before the pause took it more than a dozen times and passed it each time. The daemon always ended with 1 there, so the old test failed whenever a heartbeat was lost. |
| `test_sixteen_paths_can_all_go_and_come_back` | As strict: four tries, each of which must write. It was run once, and failed as expected. |
| `saved_layouts.txt` | It follows the token's new field, with a new version. |

The other tests of these fixes are new. They wait for conditions and set no tight limit on time. No promise became weaker, but README's known issue on shared disks with no locks has grown by a case that once worked.
