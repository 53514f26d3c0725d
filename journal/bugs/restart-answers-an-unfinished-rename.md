# A restart answered a rename that it had not finished

Broken: that a file which another host has replaced is stale, and that a restart only delays calls. Fixed, but for a write that
begins before the rename has returned. Found by a tester of the core.

**How it showed.** A daemon was killed just after the commit of `mv new disk`. Once the rename had returned, a peer that had the
old `disk` open could still read, write and fsync it. And the directory's time never moved.

**Cause.** The next daemon found the commit and answered. It left out the unlocking of the names, which unlinks the replaced
file, and the times of the directories.

**Fix.** It does those first (`NameChanges::finish`), for every kind of change of a name.

What remains: the lease of the replaced file ends with the dead life, as at a takeover, and a peer that has the file open can
take it before the name is settled. That was not attempted. Adopting the lease would cover only a restart, and needs the
requests to be read before the join. To cover a takeover too, whoever takes a dead host's lease would have to look its name up.

**Test.** tests/filesystem/test_replayed_names.py. Without the fix the peer's write succeeds, and no time moves.
`test_a_peer_cannot_begin_to_write_a_file_that_a_dead_daemon_has_replaced` is expected to fail.

**Cost.** For each name of such a request, three compare-and-writes and perhaps a heartbeat.

**Attacks.** Both symptoms of the first case are gone. The same fault was found in a change of attributes: a repeated `utimes` that had been
committed was answered without telling the writer on another host, whose next write then left that time if its host died.
