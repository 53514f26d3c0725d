# Tests that had aged, or raced QEMU

These verdicts are by a reader who did not write the changes.

| Change | Why | Verdict |
|---|---|---|
| Three mutations have other runs: `root_counts_only_written_headers`, `region_has_one_owner` and `holder_testifies`. | Without its guard each run was still red, but another promise broke first. | As strict: each must still break its own promise. |
| `Machine.wait_for_migration` also waits until QEMU has left `finish-migrate`. | One test gave `cont` too early, once. | As strict: no assertion changed. |
| `test_so_it_does_on_a_host_that_mends` requires that a damaged inode is mended. | The LUN now has a copy. | Stricter. A new case destroys the copy too, and keeps the old assertions. |

## The guide's checks

`test_an_operator_follows_the_guide` passed, but took 1,692 s with its set-up, which left its story almost none of its 1,500. Idle VMs, daemons and the hook take three quarters of an emulated host,
and three runs of `atsfs check` took 500 s of what was left. An idle daemon makes as many system calls as 3b9bbe59's. The hook does more at each look, and its share was not compared.

"Look" now runs on the host with no VM, and the last two checks run side by side, each on the host of its volume's VM. The limits, the faults and the commands are the same.

A second reader called that nearly as strict. The check beside another host's VM had moved into a block that is repeated until it passes, so now no attempt of that may find the volume inconsistent.
It no longer shows the commands of "Look" on a host that runs both VMs, or the first host's check of `/srv/vms` after the power cut. That is a lighter load.
