# `df` was wrong beside destroyed slots (W17)

Seeds that destroy pages found it. A host that had no copy of the slots said 0 MiB for 14.

**Cause.** The used space is the sum of the slots' shares. It was counted anew only after every replay, by a mender that might die first.

**Fix.** The mender counts the regions and the dead hosts' journals before it writes the first slot. Until the last is sound, `df` and `status` go by the regions. If a region is damaged too, they still go by the slots.

**Cost.** Each host reads the table of regions a few times while slots are damaged.

**Test.** The two scenarios `df_is_right_*`, and `test_df_and_status_are_right_although_no_host_remembers_the_destroyed_slots`.
