# A source that was fenced at its unlock left its target without a ticket

Broken: a rightful bare target was refused until the operator vouched for it. Fixed. The campaign of migrations counted it twice in some 600 migrations, on file exports.

**Cause.** A source with locks publishes its connection in its release. A fence just before that, or in it, loses the release. QEMU completes the migration all the same.

**Fix.** The unlock waits for the host to rejoin, for 10 s at most. The next incarnation then publishes the links, if the lease's ticket is still that guest's.
The target has not had the end of the stream yet, so it finds them. It is judged as one that was given `--from` before the fence: its host must have heard the source's,
and nobody may have held the image since. The source takes no lease for this, and can still be resumed.

To publish earlier would need a poll of every running guest. To fail the unlock does not fail the migration.

**Test.** `tests/guests/test_fenced_unlocks.py`. Its first version failed with the fix too: its hosts had been mounted for 0.3 s, so neither had heard the other.

**Cost.** A QEMU that gives up its image while its host is away waits for that rejoin.
