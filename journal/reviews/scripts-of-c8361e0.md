# The scripts that showed the bugs of c8361e0, run again

The review of c8361e0 left 97 scripts, each of which shows one bug on real processes. They are not in this repository.
96 were run on the `atsfs` of b477d864, once each, with no arguments, eight at a time on a loaded machine. What each printed was read.
The three that need 0.2 had the `atsfs` of 029c4ce. Their controls and variants were not run.

| The script's verdict | Scripts | What the reading found |
|---|---|---|
| Gone | 87 | One of them missed a bug that is open, and one passes only for a program that is not called QEMU |
| Shows | 6 | Five are [known issues](../../README.md#known-issues). In one a fix has broken the set-up |
| None | 3 | A fix has broken the set-up |
| Not run | 1 | |

Two earlier builds, 28040e6 and one just before b477d864, gave the same verdicts where they were run, but for the two differences that are noted.
An adapted copy is the script with the one change that is named, also run on b477d864.

| Script | Verdict | Why |
|---|---|---|
| `bad_journal_sector_fences_host` | Shows | Known: "One sector of a journal that cannot be written fails overwrites" |
| `fsync_waits_for_a_stalled_peer` | Shows | Known: "A write that waits for space holds up more than P9 allows" |
| `old_pages_and_sizes_are_served` | Shows | `stat` is right now. Known: "An asynchronous read at the old end of a file finds nothing there", and "A private mapping, `sendfile` and `splice` see a peer's writes late" |
| `unreadable_journal_copy_blocks_takeover` | Shows | Known: "One unreadable sector in one copy of a journal can keep a dead host from being taken over". Its ring is new |
| `unreadable_slot_hangs_its_host` | Shows | Known: "A host whose slot cannot be read hangs" |
| `name_lost_at_restart` | Shows | Its target is Python under a changed process name, and [only a QEMU with `-incoming`](../bugs/name-lets-in-a-tool.md) may now use a name. A copy whose target has QEMU's executable and that option writes |
| `lingering_source_fails_a_guest` | None | Its second name is [now refused](../bugs/lingering-source.md). In a copy that goes on after that, the guest writes |
| `metrics_scrapes_fence_the_host` | None | Its locks meet [the new bound](../bugs/costly-scrapes.md), and it then waits until it is ended. In a copy that goes on after `ENOSPC`, the host is not fenced |
| `two_hosts_with_one_iscsi_name_are_not_fenced` | None | It waits for a takeover. A copy that prints the log shows that the second machine's mount is [refused](../bugs/two-machines-one-nexus.md). With the same host name too it is known: "Two machines with one iSCSI name cannot fence each other" |
| `sixteen_removed_paths_leave_no_room` | Gone | **Not fixed.** It showed on both earlier builds, and its test says that one try in eight escapes. Known: "Sixteen kernel paths that all go and come back find no room" |
| `append_overwrites_a_peers_data` | Gone | **It still shows if Python is copied under the name of QEMU's executable:** 5 appends of 5 with `RWF_APPEND` overwrote a peer's fsynced sector. That trust is [deliberate](../bugs/append-by-an-impostor.md), and QEMU never uses the flag. It was in no known issue of b477d864 |
| `failed_write_on_a_kernel_path_is_taken_for_dead` | Gone | On both earlier builds it gave no verdict: it waits to see the write held, and [the reset](../bugs/failed-write-on-a-kernel-path.md) can end that first. A copy that does not wait also sees the write aborted before it is sent again |
| `hook_destroys_a_healthy_domain`, `resumed_file_keeps_a_false_size` | Gone | They imitate QEMU by a process name. They are gone under the name of its executable too |
| `shared_byte_meets_no_exclusive_lock` | Gone | It still prints that both hosts hold a directory's lock. Known: "A lock on a directory excludes only on its own host" |
| `restart_beside_a_silent_kernel_path_stops_guests` | Gone | The restart is refused. Known: "A crash beside a silent kernel path leaves the host with no daemon for about 100 s" |
| `shrunk_guest_memory_inflates_the_daemon` | Gone | The daemon drops the connection as the region is shared, so nothing is read. Its variant `sparse` is known: "A compromised QEMU can have its memory charged to the daemon" |
| `stall_takes_kernel_paths_offline_for_good`, `stopping_daemon_unmounts_next_volume` | Gone | Both can miss their bug, so a pass says little |
| `guest_memory_fills_the_address_space` | Not run | Nothing is known of it from this run |
