# A restored disk was billed to nobody

**Found by.** An independent trial of an operator's work.

**How it showed.** Disks were restored as clones of their own snapshots, and the old images deleted. 600 MiB stayed under a quota of 256 MiB, while `du` said 0.

**Cause.** Both went by names, and a deleted origin has none.

**Fix.** They follow each clone to its deleted origins. One counts once, if the directory from which it was deleted is beneath the tenant's or is gone. Its inode still names that directory.
To bill every deleted origin is simpler, but a provider who deleted a template would then pause its tenants' guests.

**Cost.** A count reads one more record for each file of 2 MiB or more. To remove a template's directory as well does bill its clones.

**Test.** `test_a_tenant_pays_once_for_a_deleted_origin_unless_it_was_anothers`.
