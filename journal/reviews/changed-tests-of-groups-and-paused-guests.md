# The tests that changed with renumbered groups, standing keys and paused guests

A second reading of 7612996f, 5725308e, 97021f2d, 759c1100 and 95aa8930. 93573a40, 8221e6a4 and bf12e028 only add tests. None changes the simulated array. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The known test of swallowed logins became an ordinary test | As strict: the fault, times and assertions are the same. |
| The known test of a renumbered group now has an array that goes by name | Its old case is an ordinary test, which also keeps an open file. That one has two sessions, and spares the keeper. A mount after the keeper's death passed in a separate run. |
| `test_an_older_daemon_on_such_a_target_is_replaced_under_an_open_file` has a second case | The first is as strict. The second leaves out the keeper's death, after which the next daemon is refused. That was reported. |
| `test_an_older_host_that_loses_power_boots_into_this_version` is gone | Rightly: the rule that it asked for let old writes land. Its successor judges by the array's audit. |
| The test of `loadvm` keeps its store off the volume, and kills the daemon | Stricter. |
| The tests of QEMU's default cache start their guests paused, and one has two more cases | As strict or stricter. |
| The test of an overlay on a running guest's disk adds a CD, and that of a paused save an upgrade | Stricter. The upgrade is imitated by editing a record. |
| The journey excuses "has two guests" only on a host that has had a stale guest | Stricter. |
| `test_a_host_that_has_just_mounted_takes_the_guest_of_a_fenced_source` fences before the migration | Narrower: the fence no longer falls in the release, and the target waits for `cont`. The old form passed six times of six. The new one was not run without its fix. That was reported. |
