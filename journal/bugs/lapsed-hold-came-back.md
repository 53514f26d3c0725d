# A lapsed hold of a snapshot came back when its host died

**Found by.** An independent test of snapshots. It was known issue D254.

**How it showed.** A guest ended while its host was fenced. When that host later died, the snapshot could not be deleted.

**Cause.** Only a live later life counted as having had time to lock anew.

**Fix.** One that has ended counts too, if it lasted 30 heartbeats.

**Cost.** None.

**Test.** `tests/guests/test_snapshot_holds_in_doubt.py`.
