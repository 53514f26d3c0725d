# Repaired attributes left their files with no copies

An independent test of the mending found it. After a page of attributes was repaired, a bad page of inodes failed the file with `EIO`.

**Cause.** The copies had gone with the first page, and only the patrol made new ones.

**Fix.** The mender reads that page's files at once, which makes their copies due. A reading also found that `check --repair --json` said `repaired` when it had mended nothing. It now says so only if a finding has gone.

**Test.** `test_files_get_new_copies_when_their_attributes_are_repaired`, and `test_a_repair_claims_no_map_that_another_host_must_mend`.

**Cost.** Those reads, in a mending.
