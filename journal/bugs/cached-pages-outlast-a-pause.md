# Cached pages outlast a paused daemon

Broken: P10, for a private mapping, `sendfile` and `splice`. Open. Found by the review of c8361e0.

**How it showed.** With the daemon and its keeper stopped, `sendfile` gave bytes that a peer had long overwritten. By reading, so it can with only the daemon stopped, once 4,096 of the keeper's threads wait.

**Cause.** `filemap_fault` and `filemap_splice_read` (mm/filemap.c) serve a page that is up to date without asking the filesystem, and no page expires. Only a process of ours can have it dropped.

**Fix.** None. With no process running, the one cure is to let no page in, which [broke everyday programs](../page-cache.md#the-options).

The bound cannot go either. The one notice that drops a page, `FUSE_NOTIFY_INVAL_INODE`, ends in `invalidate_inode_pages2_range` (mm/truncate.c), which locks each page and takes no signal. A page that is being read again
is locked until the daemon answers, so each such page costs a thread, and any user can make as many as it likes. Without a bound that user could take all of the host's threads. The keeper cannot skip those pages:
`FUSE_NOTIFY_RETRIEVE` does not say which are locked, and `mincore` needs the file open, which needs the daemon. To abort the connection would end the guests that a pause must only delay.

**Test.** `test_sendfile_on_a_stopped_host_gives_no_old_bytes` is expected to fail. `test_pages_that_a_paused_daemon_owes_keep_no_others_in_the_cache` holds what is within the bound.

**Cost.** None.

**Attacks.** None yet.
