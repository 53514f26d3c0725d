# A restart ended every guest if its System V memory had gone

Broken: that a restart only delays calls. Fixed, while there is a keeper. Found by the tester of the fixes to takeovers.

**How it showed.** After `ipcrm`, or in a new IPC namespace, an orderly restart gave every guest ENOTCONN. A user who had taken all segments kept a volume from mounting.

**Cause.** [The witness](old-run-directory.md) was only in that segment.

**Fix.** It is now a memory file that the keeper holds. The segment is a spare, which is read only if no keeper has one, and a mount goes on without it.

**Test.** `test_restarts_need_no_system_v_memory`; without the guard `keeper_holds_the_witness` the guest gets ENOTCONN. `test_a_host_that_can_make_no_system_v_memory_mounts_and_restarts`.

**Cost.** One more store for each logged write, and one descriptor. With neither keeper nor spare, the latest directory cannot be told from an older copy, and is not believed:
`test_a_stop_and_a_start_need_no_system_v_memory`.

**Attacks.** A writer outlasted 40 restarts and kills, with the spare removed in half, the keeper killed in 8, and 14 more kills during a start. An old copy undid no write, with or without
keeper and spare. A spare that was left behind in another IPC namespace did vouch for a copy of its own age, but a peer's later write stayed.
A daemon that started just after `ipcrm` often attached the removed segment, which the last daemon's child still held, and so made no new spare.
That is mended: such a segment is not attached. `test_with_no_keeper_the_spare_vouches_for_the_run_directory` failed 4 times in 5 without that.
After that, `ipcrm`, a restart with no keeper, a kill and another start gave no warning of an older copy in 5 runs of 5.
