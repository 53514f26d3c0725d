# The tests that changed with the witness's key, refused appends and set times

By someone who wrote none of it. Four known issues became ordinary tests. Each test below was run and passes, as do those of live migration and of libvirt.

| Test | Verdict |
|---|---|
| `test_a_host_with_an_empty_run_directory_does_not_vouch_for_its_guests` | Stricter: the target must not even start, also after a restart. Other tests' QEMUs count too, so on a busy machine it could pass although its own guest was missed. `test_a_forgotten_guest_is_known_by_its_executable` covers that. |
| `test_an_append_that_gets_enospc_does_not_land` | Stricter: it watches the size throughout, and then grows the file in four ways. Its restart comes only after both records have landed. By reading, a daemon that is killed before that keeps the append, as a host that dies does. |
| `test_so_does_one_whose_victims_slot_has_been_taken_again` | Stricter than the known issue that it replaces: it demands the message and a second eviction that works, and adds the case with no free slot. |
| `test_a_write_just_before_a_crash_moves_a_time_that_a_peer_has_set` | Accepted, but narrower. It sets the time again until the writer has read the inode, so a writer that heard only now and then would pass. It also waits up to 20 s for the new time. The stalled writer stays a known issue. |
| The fixture `disguised_target` | Stricter: one more case, and the others are the same. |
| `remove_witness`, in the lab | It takes a segment with any key now, but still only the one that the lock names. |

One promise is weaker: a peer's `utimes` of a file that is being written takes up to 5 s, and not 2 s. It is recorded as a cost.

No cause of random failures was found. A census sees every QEMU on the machine, but only a lab whose run directory was removed or put back takes one. Each lab has a random path, and so keys of its own.

## Attacks

- **A refused `rm` on a peer** costs a suspended guest its resume. Before, it removed the image.
- **A user who takes the witness's key** before a boot's first mount can have rightful migrations refused. That is new, and loses no data.
- **A refused asynchronous append of 2 MiB** left a MiB of zeros and then its second half, in 3 of 6 runs of 20 s, and in 3 of 10 before the fix. By reading, a piece shares the fate of the one before
  it only while that is growing the file. That cause was not confirmed.
