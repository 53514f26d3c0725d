# The tests that changed with what tenants can do to each other

By someone who wrote none of it. No limit, timing or seed was changed. Of the 21 cases in `test_hostile_tenants.py`, 20 fail with the
programs and the hook of 798fa8f. The other is `test_a_read_into_a_locked_page_holds_up_no_other_user[ended export]`: there too it is
a background thread that waits, so that case does not show that the device must be closed in the background.

| Test | Verdict |
|---|---|
| Known issues that became plain tests, but for the three below | As strict. Two check more: that the domain can still write, and a `stat` beside each fsync. |
| `test_a_slow_punch_in_a_ring_does_not_stop_the_heartbeat` | As strict, and its attacker is no longer root. But it covers only a fault on the ring. A punch still stopped the heartbeat through a new table of memory, so its known issue was removed too soon. |
| `test_a_read_into_a_locked_page_does_not_stop_the_heartbeat` | Stricter. It waits until a thread of the daemon is stuck, and runs as root and as a user. |
| `test_one_qemu_cannot_map_more_through_two_sockets_than_through_one` | Unchanged, but it passes because each table of 5 TiB is now refused. Only `mapping_test.cc` tests the sum. |
| The three new known issues | Accepted on reading. The one about a locked page shows neither that one read is enough to hang a restart, nor that writes wait too. |
| Two guards in `test_export_guards.py` | Renamed, with the same tests and the same expected failures. They were not run. |
| `mount_fuzz`'s check of writes | Needed, on reading. The old one forbade what a joiner must do. The new one allows that and no other change of the superblock's fields. |

Less is allowed in two places: a guest on a socket may share twice its host's memory and swap, where it could share 8 TiB,
and a socket's path may have no link but root's and a name of 82 bytes.
