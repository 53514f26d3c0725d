# The tests that changed with digests, unrecorded sessions and the checker of snapshots

A second reading of 50a5d75f, 810226ee, 5f0c6cab and a01ca641. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| `atsfs-san` allows digests by default | Not kinder: it now also ends a session at a wrong digest. But few tests still cover reads that go straight to their buffers, which sites with `allow-no-digests` use. |
| Histories with `varied_manner` mount with `--allow-no-digests` | As strict. The inspector lacked the option, and was refused with seed 3. That was reported. |
| `..._if_the_array_names_no_keys` has no digests | As strict. Its relay rewrites a command, and no assertion changed. |
| `test_a_host_of_the_last_release_is_found_...` vouches for its bystander | As strict about late writes. It no longer shows that a host with a new name mounts unaided. That is a recorded cost of the fix. |
| The known tests of W1, L17, L225 and the append on zeros became ordinary tests | As strict or stricter. That of L225 now judges by the array's audit, on four kinds of array. |
| `thread_states` in three tests | As strict. The stopped clock's wait is stricter, since no threads at all no longer passes. |
| A failed command for snapshots needs a fitting fault | Stricter, but for one corner: a host's own setback excuses it until that host has saved an image again, with no limit. Five histories under random faults gave no false alarm. |
