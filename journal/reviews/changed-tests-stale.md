# The tests that changed with what a caller is, names and stale guests

By someone who wrote none of it. No seed or workload was changed. One wait is longer, and one test has a new step.

| Test | Verdict |
|---|---|
| `test_host_fails_during_a_handoff` | Weaker than it need be. The old test was right: it restored a guest after a host's death with no operator's step, and the fix now demands one. That is a recorded cost. But the step runs in all 24 cases with a kill, and in one run without it only one failed: a target on the mount that had claimed the image. It should not run for a socket, where the documents promise that none is needed. (It now runs only on the mount, if the dead host may have held the image and another has since.) |
| `test_the_daemon_looks_into_no_caller` | Accepted. The daemon's own threads are held to what they were. Its children may read `exe` and nothing else. No caller there is a guest, so the reading of a command line is not traced. |
| `test_a_running_daemon_lets_nothing_go_on_on_an_older_clone[reused]` | Accepted, and stricter: the daemon must now notice the clone and end, as in the other cases. |
| `test_a_migration_outlasts_slow_flushes` | Accepted. It waits 30 s for 5, but its bug leaves the guest paused for good, and it still fails on the programs of 798fa8f. Nothing bounds the delay more closely. |
| The imitations of QEMU, in the tests of the mount, the histories and the simulation | Accepted. They gain an executable and `-incoming` only where they need a privilege, and their checks are the same. New tests show that others are refused. The histories' targets have it by a descriptor that is passed to such a program. |
| The target in `test_stale_reads.py` | Accepted. It is an imitation in place of `qemu-io`, which can no longer use a name. The stale reader is as before. |
| The expected failures that became tests | Accepted. They keep their steps and checks. A renamed source's target is now a real one, and a name must outlast three restarts for one. |
| `test_hosts_are_upgraded_one_at_a_time_under_load` | Accepted. It lists the new feature. |

Of the 44 cases in `test_names.py` and `test_stale_guests.py` that need no libvirt, 39 fail on the programs of 798fa8f. The other five
guard a rightful guest. The new scenarios and the mutations were read, and not run. No promise is weaker in its words, but a guest
that was once on a host that is away may now [need a command](../../docs/guests.md#tickets) to be restored.
