# `df` was wrong beside destroyed slots and regions (W350)

**Found by.** A reading of [an earlier fix](df-beside-destroyed-slots.md).

**How it showed.** A host that mounted beside both said 3 MiB for 14.

**Cause.** The regions stand in for the slots. If they could not be counted, the incomplete sum of the slots was given, and the mender wrote that sum into the new slots.

**Fix.** `df` then shows a size of 0, and `status` and the metric give no figure. The host reports the region, and answers again once the slots agree with the regions. The mender counts as soon as it has mended a region.

**What failed.** The first attempt began only at a count that failed. A joiner can mend the slots before it ever counts, and still said 3 MiB. So a host now looks at the regions whenever it sees a slot that is newly mended.

The second made `statfs` fail. An independent test found that libvirt then stops the pool and refuses migrations.

The third still guessed: a slot "seemed newly mended" until it was swept. A host that joined after that gave the old sum, for 4 s beside the mender, and until a repair after the mender's restart.

**The last fix** writes the fact down. A mender that cannot count makes the slots add up to -2^40, in the same writes that mend them. Every host and `status` then go by the regions, or give no figure, and every host recounts until the sum is right.
A flag in the slot would be dropped by the next life of an ed8c2640 daemon, and one in the root's lease would cost each mount a read and need a rule for clearing it. The share is carried by all, and the recount clears it.

**Cost.** Until the recount, a host that still runs ed8c2640 shows no space as used.

**Test.** `df_is_right_or_unknown_beside_destroyed_slots_and_regions`, `test_df_and_status_give_no_figure_while_a_slot_and_a_region_are_both_bad`, `test_statfs_does_not_fail_while_the_used_space_is_unknown`, `df_is_right_or_unknown_on_a_host_that_mounts_between_two_mendings` and `test_df_is_right_or_unknown_on_a_host_that_mounts_between_the_mending_of_slots_and_regions`.
