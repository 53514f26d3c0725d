# A host that had not heard of an upgrade ignored the new rules

Lost a snapshot. Found by an independent test of the operator's tools.

**How it showed.** A host was paused for over a grace, so `atsfs upgrade` ended without it. It woke, and before it had read the superblock it deleted an image
with a new snapshot, renamed a protected image, and deleted a snapshot that was in use.

**Cause.** Three checks were skipped if this host believed their feature to be off. `features.h` says that a feature is always read, for just this reason.

**Fix.** The first two checks are now always made. The third takes a lock that older hosts would not understand, so a host that believes the feature to be off reads the superblock again first. So does a guest's open of a snapshot.

**Test.** `tests/operations/test_late_hosts.py`.

**Cost.** One or two more reads for those calls, on a volume that is not upgraded.
