# Tests that had aged, or raced QEMU

These verdicts are by a reader who did not write the changes.

| Change | Why | Verdict |
|---|---|---|
| Three mutations have other runs: `root_counts_only_written_headers`, `region_has_one_owner` and `holder_testifies`. | Without its guard each run was still red, but another promise broke first. | As strict: each must still break its own promise. |
| `Machine.wait_for_migration` also waits until QEMU has left `finish-migrate`. | One test gave `cont` too early, once. | As strict: no assertion changed. |
| `test_so_it_does_on_a_host_that_mends` requires that a damaged inode is mended. | The LUN now has a copy. | Stricter. A new case destroys the copy too, and keeps the old assertions. |
