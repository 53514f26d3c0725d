# One host's long read error fenced a paused peer (D185)

An independent test of fencing found it. After a grace the host zeroed a sound page of slots.

**Cause.** Hosts speak only through the slots, so it could not learn that others read them well.

**Fix.** While two hosts of a page are silent, the janitor rewrites its status page with each heartbeat, and a host that sees that writes no zeros. Restoring the paused host's slot as live failed on paper: its queued writes may overwrite the journal at the copy's older tail.

**Test.** `one_hosts_long_read_error_costs_a_paused_neighbour_nothing`.
