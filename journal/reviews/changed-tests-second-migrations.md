# The tests that changed with second migrations and left-over QEMUs

By someone who wrote none of it. One changed test and two rewritten ones ask for less than they did.

| Test | Verdict |
|---|---|
| `test_source_never_writes_again_though_the_targets_host_is_killed` | Accepted, and stricter: `cont` must now fail for a raw image too. It no longer sees a running source's write refused. |
| `test_a_source_that_its_successor_made_let_go_is_never_ended_and_never_writes` | Accepted. QEMU cannot do the step that went, since `cont` has failed, and the checks are the same. It does not assert that failure. |
| `test_but_a_guest_that_never_writes_keeps_its_disk_through_failures_and_migrations` | Not as strict. It demanded that a guest migrates beside a left-over target, which the fix broke, and now it ends that target first. The cost is recorded, but the old demand should be kept as a test that is expected to fail. |
| The expected failure of an old source with no locks | Accepted. The new test demands the refusal itself, in both ways, and the old one passes as it was. |
| The expected failure of a second migration on a socket | Not as strict. The new test waits until the host is listed, and the old one still fails as it was. It should be kept, as the test of those seconds, which have none. |
| The expected failure of a forced unexport | Not as strict, likewise: the old one still overwrites the newer disk. |
| The expected failure of a snapshot that was taken as a guest ran | Accepted. The old one passes as it was, and the time while the host is away has a new one. |
| The expected failure of a guest that is served again | Accepted, and stricter: it no longer waits for 3 s. |

The guide to guests gave up one thing, and says so: beside a left-over QEMU, no guest is restored, and none migrates that has no locks and has not written that disk.
Two of its new sentences said too much: that an old source's `cont` fails, and that a host stays listed until the process ends. See [the attacks](../bugs/second-migration-clears-a-stale-guest.md).

The 16 new cases passed four times out of four on a busy machine. Two of them pause the hosts for a copy of the LUN with a stale window of 6 s, so a much slower copy would bring a takeover that they do not mean to have.
