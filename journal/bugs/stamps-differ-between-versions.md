# A guest on a socket was refused after its switchover from an older daemon

A rightful guest lost its disk. Fixed. Found by a tester.

**How it showed.** In a rolling upgrade, a guest was paused and resumed during its migration. Its image had had 4,502 writers.

**Cause.** [The stamps of pauses](paused-guest-escapes-a-fence.md) took half of those of hand-overs, with no feature to guard that.

**Fix.** Until `stale_guests` is on, both ends use the older stamps.

**Test.** `RingStamp.IsAsAnOlderDaemonMakesItUntilTheVolumeIsUpgraded` has the older formula, from which the newer differs above
4,094. The migration itself was tried by hand, from a daemon of 798fa8f.

**Cost.** Such a guest can still be refused if `atsfs upgrade` comes during its switchover.

**Attacks.** The change was only read. No guest was migrated between versions.
