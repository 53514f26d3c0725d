# A fenced guest spoiled its recovered twin's TPM

Found by an independent test of [the first fix](recovery-deletes-a-tpms-state.md).

**How it showed.** The state was a directory on a volume. The old guest's swtpm renamed its own state over the one that the recovered VM had saved. And if the old domain was transient, its end deleted the state.

**Cause.** A fence stops only open files, and both go by name.

**Fix.** An swtpm that has a suspended file, as its lock file is, cannot open, create, rename or remove any. The hook gives an arriving domain `persistent_state='yes'` if its state is on a volume, and refuses to boot a transient one without that.

**Cost.** Such a TPM fails after a takeover even if its guest is resumed (D372). A state in one file does not. Each of those calls looks through the host's open files.

**Test.** `tests/guests/test_stale_swtpm.py`, and `test_no_transient_domain_runs_with_a_state_that_its_end_would_delete`.
