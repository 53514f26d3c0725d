# Seeing a migration's connection without a poll

**The problem.** A bare QEMU's ticket follows its migration's connection, and both hosts had to see that. A source with locks is looked at as it unlocks, and a target
as it takes up its disks. But a target that stays paused, with `late-block-activate`, makes no call while the connection is open. Only a poll saw it, so a short
copy or a slow daemon refused a rightful guest. Most tests hid that by slowing their migrations.

**Result.** Over a Unix socket, with locks, nothing can be missed now. Over TCP a paused target still needs one poll, and we found no sound way round that.

| Option | Outcome |
|---|---|
| **The source publishes which process is at the other end** | Chosen for Unix sockets, where the kernel tells. The target's host needs no sight at all, and the unlock is no longer delayed by up to 30 ms. |
| The same with the address at which a TCP target listens | Unsound. The next target listens there too, and may be fed an old save. |
| `sock_diag`'s notices of destroyed sockets, or sockets in TIME_WAIT | They outlast a pause of the daemon, but name no process. To take them for the only waiting target admits a stale guest whenever the stream went elsewhere on that host. |
| A tracepoint or BPF program on the target's `close` | It would be told. It needs tracefs or BTF and two more capabilities, and a restart loses its buffer. |
| The source's unlock waits for the target's host to answer | The source publishes only at that unlock, so every untold migration's downtime would gain a poll of the lease. A save over TCP would wait out the limit. |
| The unlock waits until every host has had a heartbeat since the connection began | It is free for a long copy. But one silent host would add up to a stale window to every short one, mostly for targets that need no poll. |

Only the first was built; the others were judged by reading.

**A trap.** The peer's name must not count as a link that the *target* has had. Source and stale target may both be connected to one manager, which would then vouch
for it. `test_a_unix_socket_vouches_for_no_other_process_than_its_peer` has that case. The name includes the peer's birth, since ids are reused.

**Evidence.** `test_the_targets_host_need_not_see_a_unix_socket` pauses the target's daemon for the whole copy, which was an expected failure before. The tests no longer
slow any migration with locks over a Unix socket. With no locks the source may make no call either, so the manual asks for `--from` there.
