# The tests that changed with portals, borrowed keys, late notices and groups

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict?

| Test | Verdict |
|---|---|
| `test_chap_on_tgt` | The old one knew a login by tgt's refusal of a key, which `ls` no longer asks for on a LUN with no reservation. The new one wants a read that succeeded, and the half for a wrong secret is unchanged. As strict. |
| `test_a_restart_resets_the_lun_if_an_observer_took_the_old_key` | The old set-up needed the bug: that `hosts` replaces a key. A refused `format` now does that, and the test asserts both. The rest is unchanged. Stricter. |
| `test_the_daemon_alone_judges_as_ext4_does` | The old one was wrong for `O_RDONLY` with `O_TRUNC`, which reaches the daemon as two requests. ext4 is now asked for those two; seeds and other calls are unchanged. With the kernel judging too, the one call that differs was seen to get `EACCES`, as on ext4. No test keeps that. |
| `append_after_a_slow_seek`, `mounts_beside_its_frozen_twin`, `outlasts_the_loss_of_its_only_path` | Split, or given a parameter. Their old callers make the same calls and assertions. |
| `saved_layouts.txt` | It follows the new fields, under a version that was never released. |
| `test_a_killed_daemons_writes_are_waited_out` | Its text is unchanged, and it is as strict with the guard. But without `ring_command_holds_a_lock` the daemon now leaves out [the new reset](../bugs/failed-write-outlives-a-restart.md) too. With that reset kept, the test times out waiting for all the old writes to land. So the mutation shows the harm of losing both, and no longer that of losing the lock alone. |

No limit, timing, workload or seed was changed.

## The new tests, without their fixes

All 22 new cases in Python that are meant to pass do so, and fail with the program from before these fixes. Those of
`test_so_are_those_of_two_luns_with_one_serial_number` fail there at the message, before they count changes.
`test_so_they_do_after_a_restart` has no case with a dead portal, where [a fault remains](../bugs/restart-with-another-portal.md).

## Promises

None was made weaker. `EINTR` after a resume and the hidden caller went from the manual to the known issues. The first of those is
narrower than the bug, since [a new program can meet it](../bugs/truncate-after-a-fence.md). The operations manual still says that
paths can be removed at a restart, which a given name cannot always do.
