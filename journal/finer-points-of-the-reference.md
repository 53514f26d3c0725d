# Finer points that left the reference pages

A new user could not follow the manual of 0.3, largely because each page packed every case into as few words as it could. For 0.4 the pages were
rewritten in plain sentences, and what a reader does not need was left out. These facts still hold, and had no other home.

## Storage

- A command that the array rejects with a Reject PDU costs two logins for each halving. The host then keeps to the shorter length.
- The log names a command once it has waited for 4 s, or has met BUSY for 5 s.
- A further initiator name counts as admitted only if it is shown the same LUN as `NAME`. To see that, each session first logs in as `NAME`.
- A portal's address that passes to another portal group needs further names if the array's keys go by name, or if a restart asks for them.
- A mounted host with the same host name and initiator name refuses a newcomer if that sees a heartbeat within 3 s, or within the grace if the newcomer had the name before it.
- After an older release that unmounted, or a host of an earlier volume that did not, a custom name is refused only if the daemon cannot show that the array tells sessions of one name apart.
  For whoever had the name before an older release formatted the LUN, it is refused only if the array keeps one key for a name at all portals.
- `reservation_key` applies to a LUN if it is in `defaults`, `overrides` or that LUN's `multipath` entry; with `file`, if `prkeys` lists the LUN. atsfs reads `/etc/multipath.conf` and its `config_dir`.
- `no_path_retry`, `queue_if_no_path`, path groups, selectors, priorities, `failback` and `flush_on_last_del` govern only I/O through the map, so any value is safe.
- On kernel paths, stop the daemon cleanly or reboot before going back to 0.2.

## Mending

| Damaged | Mended from |
|---|---|
| A slot | Its host, or else the other hosts |
| A region | Its owner, or all maps |
| A lease | Its holders, or its latest copy and the map |
| An inode | Its latest copy |
| The index of names | The inodes |
| A lock record | The hosts that hold locks |

Hosts remember the leases and inodes that they see, and copy their changes to the LUN within about a second. A handoff, or a time that is set, is copied before the call returns, and a handoff fails if it cannot be.
While slots are damaged or uncounted, `df` counts the regions instead. If one copy of a journal page cannot be written, the host goes on with the other and logs the sector.

## Takeovers and tickets

- A stuck recoverer's own guests pause for one login when it ends the session. A flush or a preemption does no harm by landing late, so after one of those it simply gives the job up, after 30 s.
- A descriptor's first write waits for a holder that has only missed a heartbeat, because an error would stop a guest with no locks.
- A fenced guest's read of a qcow2 header waits, because QEMU would drop the disk at an error.
- The latest ticket counts as good too, if the guest's host has seen a holder alive since the last rollback of the LUN.

## The array

- atsfs asserts that it never sends a WRITE SAME of no sectors, which an array with WSNZ=0 would take to reach the LUN's end.
- With no page on its cache, an array is supposed to have a write cache and no FUA.
- RECOVERED ERROR counts as success if all data moved. After NO SENSE the command is repeated.
- Three codes of unit attention are harmless, and every 29/xx but the loss of the nexus counts as a reset.
- Different firmware on two ports only voids the result of the abort test.
- After a redirect to another portal group, the host's next incarnation uses another initiator name there.
