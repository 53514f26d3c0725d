# A host that had come back from a crash failed restores at its next maintenance

Broken: that a rightful guest needs no new step. Fixed. Found by a tester.

**How it showed.** A host crashed, came back, and was later evacuated and shut down in order. Guests that had left it could then
not be restored, commit a snapshot, or migrate with no locks.

**Cause.** [The list of stranded guests](fenced-guest-migrates.md) was shortened only by a claim, and never of the last holder.
Once the host had left, no slot spoke for it.

**Fix.** Each second a daemon looks at the leases that it holds, to write or to read, and strikes off the hosts whose slots say that
they have no such guest. The last holder is no exception any more: a host that gives up a lease under a living guest first says
so in its slot. So a guest that has outlived `atsfs unexport --force` now counts as stopped.

A sweep of the file table does the same for the leases that nobody holds. One that still names the lost host as its writer is
marked as a tidier would leave it, or the next claim would list that host. The host that swept up after the takeover sweeps again when
the lost one is back with no stopped guest, until it finds it on no lease. Otherwise the routine sweep finds them, every ten minutes, and a host that leaves
sooner stays listed. Believing the slot that it left would be quicker, but an old slot can outlast that of a later life which
crashed, and would then let a stale guest in.

**Test.** `test_a_host_that_came_back_may_go_away_again` and `test_a_host_that_came_back_is_struck_off_an_image_that_nobody_held`.
Without the fix the host stays listed.

**Cost.** A read of the slots and a compare-and-write for each such lease, once, and two more sweeps. A heartbeat before a release under a living guest.

**Attacks.** A host was stopped or killed under a QEMU and came back; in three such cases that QEMU could not migrate over a
newer disk. But one whose file export was forced off can, with locks or without, as it could before this fix: only a socket's
guest counts as stopped then.
No sweep freed a live lease in 24 restarts of its holder under a rival writer. But a host that held a lease on which another had since listed
itself did not strike that one off when its guest ended, and swept again without end, reading 19 MiB a second ([fixed](sweeps-for-ever.md)).
