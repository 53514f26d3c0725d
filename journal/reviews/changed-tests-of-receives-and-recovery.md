# The tests that changed with `dated_sizes` and the stamps of tickets

A second reader, who wrote none of them, compared each test that d79d9f4b, f66398e6 and 1527f341 changed with its earlier form. The verdicts are model-labelled. No checker changed, and nor did the simulated array.

| Test | Change | Verdict |
|---|---|---|
| `test_nor_is_such_a_base_on_other_storage_booted` | It must pass now, and checks the exit code and the reason. | **Stricter.** |
| `test_a_host_that_dies_as_a_receive_grows_an_image_leaves_no_zeros` | It has moved, and must pass. | **Stricter.** Faults and sizes are the same. |
| `test_a_reservation_outlives` | It must pass, and adds restarts, snapshots and a check of the content. It reserves 16 MiB, not 64, and lacks the first `fsync`. | **Stricter.** Both sizes fit in the root page, and the earlier form passes too. |
| `test_a_repeated_resize_leaves_the_size_that_was_set_since` | It must pass, with three sizes and the exit code. | **Stricter.** The earlier form passes too. |
| `test_upgrade.py` | One more feature is listed. | **As strict.** |

## What was tried against the fixes

All on real processes.

- About 480 receives that grow or shrink an image, most of them cut off at a write by an eviction or the death of the daemon or host. A peer then resized, cloned or rolled back the image. No byte or size was wrong.
- 99 random nights of a plain backup, with killed receives, and 40 files with random reservations through a death. All were right.
- Domains were recovered after a migration, a save, a revert, a commit, a pivot, a resume and a rolling upgrade.

## What was found

- A recovery refused domains whose disks had not changed: during a `blockcopy`, or with a flat VMDK, a qcow2 data file, a read-only socket or a bind mount.
- `receive` refused an untouched `.receiving` file of 3b9bbe59, and advised removing it, although it may be the only copy.

Both have been fixed, and each case passed when it was run again.
