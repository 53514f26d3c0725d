# Journal

One file for each design decision: the problem, the options, the numbers where there are any, and
the wrong guesses. Each begins with its result and whether that still holds. The rest describes the day
on which it was written; docs/ describes the present. "Trap 3" is a row of [the table of traps](../docs/testing.md#traps),
and P1 to P12 are [the promises](../docs/reference.md).
"The number" is the p99 of a first write and fsync while 40 hosts grow.
A `.patch` is a design that was built and lost, against the commit that its entry names.

## The protocol

- [Initiator names and mending: which design](names-and-mending.md)
- [Proving the promises on somebody else's array](burn-in.md)
- [One format, and converting older volumes](one-format.md)
- [What keeping tenants apart costs](cost-of-ring-proxies.md)
- [Why a takeover waits for what it cannot read](unreadable-at-a-takeover.md)
- [A process for each socket's guest memory](tenants-apart.md)
- [A ring proxy that takes requests by itself](ring-channels.md)
- [What digests cost](cost-of-digests.md)
- [Who meets a damaged slot](damaged-slots.md)
- [What the fixes on the data path cost](cost-of-bounded-requests.md)
- [Commands for snapshots take effect once](commands-once.md)
- [Where each field of a mended record comes from](mended-fields.md)
- [Making `receive` all or nothing on a volume](receiving.md)
- [What we take from VMFS, and where we depart](vmfs.md). Start here.
- [The core sees no timeouts, and no task is ever cancelled](no-timeouts.md)
- [Fencing by the device, or by waiting](timed-fencing.md)
- [Writing through the array's cache](write-through.md)
- [The journal is a prefix](journal-prefix.md)
- [A journal of whole pages, in two places](journal-pages.md)
- [Changing the format under running hosts](format-changes.md)
- [The file is its own free list](freeing.md)
- [Zeros are damage](zeros-are-damage.md)
- [A file's name is in its inode](names.md)
- [Names in one round](quick-names.md)
- [One view of all hosts, and a cheap `status`](status-pages.md)
- [Claims in doubt, and writes that are not over](claims-in-doubt.md)
- [How a reader with no lease keeps up with a writer](reader-lag.md)
- [Locks across hosts, and data that follows them](locks.md)
- [What a host may answer from memory](memory-and-takeover.md)
- [Two deadlines](two-deadlines.md)
- [A recoverer that is stuck](stuck-recoverer.md)
- [A reset must not lead to another](reset-storm.md)
- [Hosts share a reset](shared-resets.md)
- [How a restarted daemon knows that its predecessor is dead](proof-of-a-dead-predecessor.md)
- [A restarted daemon adopts its claims](adoption.md)
- [The mount outlives its daemon](keeper.md)
  - [Receipts: how a host learns that its change of a record won](keeper.md#requests-in-flight)
- [Exports outlive their daemon](kept-exports.md)
- [A restart does not wait for the last daemon's memory](restart-pause.md)
- [One version for all saved state](saved-state.md)
- [One verdict, and resuming after a takeover](resume.md)
- [A verdict binds the guest](binding-the-guest.md)
- [Filling the journals](filled-journals.md)
- [Snapshots: several versions of a MiB](snapshots.md)
- [The early answer: a first write over older data in one round trip](early-answer.md)
- [The collector](collector.md)
- [Merging the smaller side](merging-down.md)
- [Packing small versions](packing.md)
- [A list of the leaves in use](leaves-in-use.md)
- [Keeping a clone's origin, and flattening](origins.md)
- [Searching a full volume](full-volume.md)
- [Clones: making one, and reading through its origin](clones.md)
- [Reading snapshots, and backups](backups.md)
- [Backing up a fleet](backing-up-a-fleet.md)
- [Moving images to another volume](moving-images.md)
- [A clone is sent as its changes](streams-of-clones.md)
- [Commands for snapshots: from any host, and safe to repeat](snapshot-commands.md)
- [Takeovers share a reset, and sessions outlive it](taking-over-together.md)
- [Silent hosts are suspended, and can come back](suspension.md)
- [The bad days on real processes](bad-days.md)
- [The harder target, all together](the-harder-target.md)
- [Tickets: one rule for stale guests](tickets.md)
- [Freeing has a pace, and shares its visits](freeing-pace.md)

## The device

- [An iSCSI initiator of our own](own-initiator.md)
- [UNMAP is advice](unmap-is-advice.md)
- [ENOSPC from an array that had room again](old-refusals.md)
- [A key for each path](path-keys.md)
- [One ranking of paths](path-ranking.md)
- [A slot names the paths that a recoverer must drain](named-paths.md)
- [Paths that come and go, and paths that share a key or a name](changing-paths.md)
- [What proves that an old session is dead](proof-of-a-dead-session.md)
- [A preemption is trusted only where it was shown to drain](shown-to-drain.md)
- [When the array may have lost its cache, or is an older clone](lost-cache.md)
- [Kernel devices: pass-through on each path, and no io_uring](kernel-devices.md)
- [Linux LIO: two defects that a first test missed](linux-lio.md)
- [An array that reports no cache and no FUA](no-cache-and-no-fua.md)
- [What no host can cure, between it and the array](incurable-on-the-array.md)
- [One initiator name on two machines](initiator-names.md)
- [A spare, and a host that was fenced before the upgrade](unrecorded-hosts.md)
- [A budget of keys](key-budget.md)
- [A map of iSCSI paths only says where to log in](own-logins-for-maps.md)
- [Noticing a rollback to just after a heartbeat](recent-changes.md)

## Front ends and tools

- [The FUSE front end: one thread, no kernel cache, and batches](fuse-front-end.md)
- [Cached pages are served, and dropped soon after](page-cache.md)
- [Nothing local takes a host down](local-trouble.md)
  - [The fd proxy, which inspects and closes strangers' descriptors](local-trouble.md#a-close-that-no-signal-ends), and [what it cost](failover-time.md#when-a-guests-start-became-dear)
- [A user's share of locks and open files](lock-storm.md)
- [Guest memory that is swapped out](swapped-guests.md)
- [Where an append goes](appends.md)
- [A copy is consistent, or fails](consistent-copies.md)
- [One name, one live host](host-names.md)
- [When an export holds the lease, and when its guest may go on](export-lease.md)
  - Showing a guest no write cache: [what a needless flush cost](staying-awake.md), [how it is measured](benchmark.md#measuring-one-host),
    [where the mode is kept](export-lease.md#the-cache-switch), and [what it means for a resume](resume.md#lost-but-never-answered)
- [A successor's name when the source dies](handoff-and-takeover.md)
- [Migration for a QEMU that takes no locks](migration-without-locks.md)
- [Checking a volume that is in use](check-in-use.md)
- [What a repair may decide](repair.md)
- [Mending a page while hosts run](mending.md)
- [Telling a wiped root page from one that was never written](wiped-root.md)
- [How tickets travel in rings and under libvirt](tickets-and-managers.md)
- [Tickets on the mount and on file exports](tickets-on-files.md)
- [Faults of files that no host can cure](what-no-host-can-cure.md)
- [Seeing a migration's connection without a poll](seeing-a-connection.md)
- [The last bugs of tickets](last-bugs-of-tickets.md)
- [Guests' disks: rules at the point of use, and no declared runs yet](guests-disks.md)
- [Restarting a dead host's domains](restarting-domains.md)
- [The fence guards each change of a VM's record](fenced-vm-records.md)
- [In a stall, only the disk may wait](only-the-disk-waits.md)
- [Migrations of real guests under faults](ticket-campaign.md)
- [The plug-in for Proxmox VE](proxmox-plug-in.md)
- [swtpm is a guest](tpm-state.md)
- [Saved memory, and media that are rewritten](saved-memory-and-media.md)
- [Managers that look at every file](pools-and-listings.md)
- [Small reads in a row, and copies](reading-ahead.md)
- [What a newcomer meets first: release numbers, the help, the demo and the short pages](first-impressions.md)

## Speed

- [The baseline](baseline.md)
- [What format 2 and the new checks cost the number](cost-of-format-2.md)
- [A zeroed pool, or a bitmap of written sectors](pool-or-bitmap.md)
- [A pool that runs dry](dry-pool.md)
- [Zeroing ahead](zero-ahead.md)
- [Where a failover's time goes, and who feels it](failover-time.md)
- [Where a handoff's time goes](handoff-time.md)
- [Region size, and how far ahead to claim](region-size.md)
- [A second round trip, hidden in first writes](second-round-trip.md)
- [Threads on the data path](data-path-threads.md). **No longer holds.**
- [One host, all of its cores](workers.md)
- [Several readers of one mount](fuse-readers.md)
- [A connection for each running disk](file-exports.md)
- [One pool places guests on workers](worker-pool.md)
- [One class for a guest's request](guest-disk.md)
- [A fixed number of sessions, shared with the core](fixed-sessions.md)
- [A spare place for a host that joins](spare-place.md). **No longer holds.**
- [First writes on workers](first-writes-on-workers.md)
- [A write vouches for its fsync](vouched-fsync.md)
- [A worker visits the core](visits.md)
- [The flat path: from a worker's request to the array and back](flat-path.md)
- [A thread that wakes is cold](cold-wake.md)
- [What limits large requests and a busy host's first writes](busy-rates.md)
- [What the slowest first writes wait for](cold-tail.md)
- [Every round of release 0.4, and what stops each missed target](rounds-of-0.4.md)
- [Figures that were not taken again for 0.4](figures-before-0.4.md)
- [Convoys, and blocks and journal room that are lent ahead](lending.md)
- [Workers flush their own writes](workers-flushes.md)
- [Workers on kernel devices](kernel-workers.md)
- [One lookup for the core and the workers](one-lookup.md)
- [Requests in convoy](convoys.md)
- [Staying awake after an answer](staying-awake.md)
- [A flood and its neighbours](floods.md)
- [Crowded threads](crowded-threads.md)
- [A busy host](busy-host.md)
- [Crowds, floods and the price of sharing a session](crowds.md)
- [One window for each path](window.md)
- [The memory of requests on the mount](request-memory.md)
- [The memory of exports](export-memory.md)
- [Capping an image](limits.md)
- [One scheduler for the array](scheduler.md)
- [A cache of origins, for boot storms](origin-cache.md)
- [Saying why a disk is slow](why.md)
- [Corking libiscsi's socket](iscsi-batching.md). **No longer holds.**
- [How large a discard an export takes](discard-limit.md)
- [At the limits of the format](beyond-48-hosts.md)
- [Writes to part of a page](small-writes.md)
- [A torn rewrite of a qcow2 table](qcow2-tables.md)
- [A write that waits for space](waiting-for-space.md)
- [Asking the daemon before the kernel answers a read](fanotify.md)

## The test equipment

- [Keeping the benchmark fair](benchmark.md), [an array that polls](mending-the-benchmark.md), and [where the time goes](where-the-time-goes.md)
- [Every round after the flat path](rounds-of-the-flat-path.md), and [after the scheduler](rounds-after-the-scheduler.md)
- [Where the number goes](the-number.md)
- [What snapshots cost, on a quiet machine](cost-of-snapshots.md)
- [Speed with the default settings, on a quiet machine](speed-with-defaults.md)
- [Every round behind the manual's figures](figures-of-one-commit.md)
- [The figures of earlier releases](older-figures.md), with [every row of 0.1](older-figures/table.md) and [a last look at it](older-figures/last-look.md)
- [The simulated SAN: threads, locks and files](san-threads-and-files.md)
- [Making `--latency 200us` add 200 us](san-latency.md)
- [What the simulated array speaks, and where it does not conform](san-conformance.md)
- [Two faults of the emulator that looked like ours](test-guests.md)
- [Budgets by count](budgets.md)
- [One queue for all tests](test-queue.md)
- [A gate, and the rest](the-gate.md)
- [Quotas with no ledger, and protection in the lease](quotas.md)

## The code

- [Whole hosts: one package, a late array, and a guide that is run](whole-hosts.md)
- [Simplifying the first version](simplifying.md)
- [Finer points that left the reference pages](finer-points-of-the-reference.md)
- [An open file as a state machine](image-states.md)
- [Corner cases that the manual leaves out](corner-cases.md)
- [The format of a backup stream](stream-format.md)

## What the checks found

The reviewers and testers that the journal mentions were models.

- [The bugs since c8361e0, a file each](bugs/README.md)
- [Every earlier bug, and the layer that found it](reviews/bugs.md)
- [What the simulation found, and what it hid](reviews/simulation.md)
- [The independent check on real processes](reviews/real-processes.md)
- [An independent review of the safety argument](reviews/safety-review.md)
- [Trying to break the mending](reviews/breaking-the-mending.md)
- [A review of the front ends](reviews/safety-review-front-ends.md)
- [A review of format 2](reviews/reviews-of-the-disk.md)
- [A review of the history checker, and runs with it](reviews/reviews-of-the-histories.md)
- [A review of the array's side, and of the fault tests that it changed](reviews/reviews-of-the-array.md)
- [The fault tests that changed with the two deadlines, the keeper and resuming](reviews/reviews-of-changed-tests.md)
- [Verdicts on the fault tests that changed later](reviews/changed-tests.md)
- [Verdicts on the tests that changed with the fixes of backups](reviews/changed-tests-of-backups.md)
- [Verdicts on the tests of bad sectors](reviews/changed-tests-of-bad-sectors.md)
- [Verdicts on the tests of receives and of recovery](reviews/changed-tests-of-receives-and-recovery.md)
- [Checks that wore away, and what now stops that](reviews/eroded-checks.md)
- [The second independent check](reviews/second-check.md)
- [The third independent check](reviews/third-check.md)
- [The fourth independent check](reviews/final-check.md)
- [The independent check with workers](reviews/check-with-workers.md)
- [The promises, checked in January 2027](reviews/promise-check-2027-01.md)
- [The scripts that showed the bugs of c8361e0, run again](reviews/scripts-of-c8361e0.md)
- [The changed histories, and the campaign of migrations](reviews/changed-histories-and-campaign.md)
- [Attempts to refute what no host can cure](reviews/refuting-the-incurable.md), and [three more proofs](reviews/three-more-proofs.md)
- [The promises, checked with tickets](reviews/promise-check-with-tickets.md)
- [The promises, checked with snapshots and mending](reviews/promise-check-with-snapshots.md)
- [The promises, checked with clones, early answers and suspensions](reviews/promise-check-with-clones.md)
- [What atsfs promises: the list that the checks judge by](reviews/promises.md)
- [The promises, checked with backups, quotas and 120 hosts](reviews/promise-check-final.md)
- [A first week with snapshots](reviews/first-week-with-snapshots.md)
- [Attacks on the early answer, suspension, visits and the vouched fsync](reviews/attacks-on-four-mechanisms.md)
- [Trying to break clones, reading ahead and the new tickets](reviews/breaking-clones.md)
- [Trying to break convoys, writes to clones, and the TPM's return](reviews/breaking-convoys.md)
- [A reading of the shorter manual](reviews/the-shorter-manual.md)
- [New seeds of every kind, with clones and mending](reviews/seeds-with-clones-and-mending.md)
- [New seeds of f763fdf3](reviews/seeds-of-f763fdf3.md)
- [New seeds and upgrades of 0.4](reviews/seeds-of-0.4.md)

## Reviews

- [The tests that changed with initiator names, paths and timed fencing](reviews/changed-tests-of-the-array.md)
- [Changed tests of the hook, recoveries and commands](reviews/changed-tests-of-recoveries.md)
- [The tests that changed with the ring proxies and the answers' proxies](reviews/changed-tests-of-the-proxies.md)
- [The tests that changed with arrivals' bases and TPMs](reviews/changed-tests-of-arrivals.md)
- [A check of the promises at f325bdbb](reviews/promise-check-of-f325bdbb.md)
- [A check of the promises at 6114bcc1](reviews/promise-check-of-6114bcc1.md)
- [A check of the promises at 1c06c9fa](reviews/promise-check-of-1c06c9fa.md)
- [The changed tests of damage](reviews/changed-tests-of-damage.md)
- [The tests that changed with digests, unrecorded sessions and the checker of snapshots](reviews/changed-tests-of-digests-and-names.md)
- [The tests that changed with renumbered groups, standing keys and paused guests](reviews/changed-tests-of-groups-and-paused-guests.md)
- [The tests that changed after a whole run](reviews/changed-tests-after-a-whole-run.md)
- [A check of the promises at ed8c2640](reviews/promise-check-of-ed8c2640.md)
- [Tests that had aged, or raced QEMU](reviews/changed-tests-that-had-aged.md)
- [The histories' excuse for a full array's EIO](reviews/changed-tests-of-full-arrays.md)
- [A check of the promises at 9cc35496](reviews/promise-check-of-9cc35496.md)
- [A second reading of the tests of what guests keep](reviews/changed-tests-of-holds.md)
- [A second reading of three replaced tests](reviews/changed-tests-that-raced.md)
- [A second reading of the changes from e4a69074 to 7b4b1fe1](reviews/changed-tests-at-the-end.md)
- [A second reading of the tests that raced, and of the others changed from 1c06c9fa to e4a69074](reviews/changed-tests-of-races.md)
- [A second reading of what damage excuses in the simulation](reviews/changed-checkers-of-damage.md)
- [A second reading of the tests of notes and names](reviews/changed-tests-of-notes-and-names.md)
- [A second reading of the tests that changed with one format and the gate](reviews/changed-tests-of-one-format.md)
- [A second reading of the tests that changed with the flat path](reviews/changed-tests-of-the-flat-path.md)
- [A second reading of the tests that changed with packs and backups](reviews/changed-tests-of-packs-and-backups.md)
- [The promises of 0.4, under faults](reviews/promises-of-0.4.md)
- [Attacks on the refusals of 0.4](reviews/refusals-of-0.4.md)
- [A second reading of the tests that changed for 0.4](reviews/changed-tests-of-0.4.md)
- [What atsfs promises](reviews/promises-by-an-outsider.md)
