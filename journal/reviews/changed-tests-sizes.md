# The tests that changed with the kernel's sizes and callers' rights

By someone who wrote none of it. No existing test, limit, timing, workload or seed was changed.

| Test | Verdict |
|---|---|
| `tests/tree/saved_layouts.txt` | It follows two added fields. The version differs from that of c8361e0, so no daemon inherits a mount whose kernel leaves `O_TRUNC` to the open. |
| `test_the_daemon_alone_judges_as_ext4_does` | Its case `dac_read_search` failed in every run once `O_TRUNC` came as a request of its own. The daemon allows the open and the truncate, as ext4 would allow each. No right is gained, so there the test is wrong. |
| `test_stat_shows_what_a_stalled_writer_has_fsynced` | It fails as expected, on c8361e0 too. |

The new tests of `test_several_inodes.py` and `test_rights.py` that remove no guard were run on the programs of c8361e0, where 19 failed.
Three passed. Two of them forbid a new harm. `test_the_kernels_size_follows_a_write_that_it_did_not_wait_for` is the third, and only
its twin without the guard shows that it can fail. All twins passed.

As first written, two new sentences of `docs/filesystem.md` took something back. One let an `ftruncate` or a held append fail with
`EINTR` after a resume, though held requests are to be carried out, and QEMU does not repeat an `ftruncate`. The other let groups count
only if the daemon can see the caller, where before they always did.
