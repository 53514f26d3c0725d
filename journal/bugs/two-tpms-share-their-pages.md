# A TPM saved over its target's on the same host

**Found by.** [An independent test](../reviews/breaking-convoys.md). It was known issue L32.

**How it showed.** After a migration within a host, the source's TPM undid two of the target's counts.

**Cause.** Two swtpms that open one path map the same pages, and nothing tells the daemon whose store a page has.

**Fix.** The second open gets `EBUSY`, so that migration fails and its source goes on. With an export for each swtpm it works.

**Test.** `test_a_second_tpm_cannot_map_the_same_pages`.

**Cost.** A migration within a host needs an export for each swtpm.
