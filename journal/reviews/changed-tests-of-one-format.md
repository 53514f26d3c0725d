# The tests that changed with one format and the gate

A reader who had not written the changes since a5c2054a read them and ran nothing, and these verdicts are model-labelled.

| What changed | Verdict | Why, and what would put it back |
|---|---|---|
| Stories of older builds in `test_taking_a_name.py`, `test_unrecorded_sessions.py`, `test_commands_late_writes.py` and `test_shared_initiator_names.py` | **Weaker** | The builds are rightly gone, but `may_hide_an_older_version` still guards P3 on converted volumes. No test expects its refusal, and the unit tests call only `find_doubt`. Add unit cases of `find_doubt_by_name`: a slot left in silence, a life with no event, and an older farewell. **Put back since:** those three, in `ByNameTest`. |
| `test_unproved_names.py` deleted | **Weaker** | Its restart is gone, but `may_be_the_whole_names` still asks the array about a name's key. These cases put a dead first path and a busy array in that question's way. Add both faults to `test_a_conversion_needs_a_word_where_one_key_admits_a_name_at_every_portal`. **Put back since:** both faults, in `test_a_conversion_judges_the_arrays_keys_rightly_through_a_fault`. |
| `test_copies_at_an_upgrade.py` deleted | **Weaker** | Its late host is rightly gone. But a conversion still copies every inode, and no case cuts that step off. Kill one at its read of an xattr record, mount, and destroy the inode's page. **Put back since:** `test_the_first_mount_makes_the_copies_that_a_conversion_was_cut_off_in`. |
| `test_older_volumes.py` rewritten | **Weaker** | No stored volume is full, has a discard or has an overwrite cut off, and no case waits for a deleted file's space. Store one full, crashed volume, and delete a file from it after its conversion. The rest is stricter. **Put back since:** `test_a_full_volume_that_crashed_opens_whole_and_gives_space_back`. |
| `test_rolling_upgrade.py` deleted | **Weaker** | Hosts of ed8c2640 still run beside present ones, and nothing now shows that a left-over target is refused between them. Keep its first two tests, with ed8c2640 and a voucher on both sides. **Put back since:** the first. The second asked for a refusal that only a volume with no tickets gives. |
| `test_mistaken_guests.py` lost its writer "a tool" | **Weaker** | The new refusal is tested beside a running guest and a socket's, but not beside a saved QEMU with no locks. Keep the case, and require that the write is refused or both tickets are void. |
| `test_known_seeds.py` deleted | **Weaker** | Its seeds are other runs now. So D440 to D443 are open with no test, and the fixes of D444 and D445 have none. Write a scenario for each, or find new seeds. |
| `test_locks.py`, the crowded file | **Weaker** | It shows that calls wait for turns, but not that a call's work fits its turn. A quadratic walk, which would take the whole thread, passes. Count the entries that one call visits, and bound that by a multiple of what it is charged. |
| `test_guide.py` lost its limit of 1,500 s | **Weaker** | Nothing replaced it, so a step that succeeds only after a timeout now passes. No document promises the time. Count timeouts, takeovers and resets in the hosts' logs, and allow only the story's own. |
| `test_local_trouble.py`, a dead guest's memory | **Weaker**, narrowly | Stricter for a close. It misses an `munmap` of another length, an `mmap` over the memory, and a hole or a truncation. Trace those calls too, and match any `munmap` of 1 MiB or more. **Put back since:** those calls are traced, and the daemon must have no mapping of it at all. |
| `hosts_that_gather_the_last_blocks_leave_the_array_to_the_guests` | **Weaker**, narrowly | Of some 700 overwrites, twelve may now take 2 ms, where six could. The first ten gain a ceiling. Also bound how many of those ten are slow, by what a5c2054a shows. **Put back since:** at most eight in all may be slow. The seed that was traced has seven. |
| `test_hostile_tenants.py`, scrapes | As strict | It counts the snapshots that the time stood for, against the same quarter. |
| The fuzzers' options | As strict | Leaks are still sought at the exit. The counts of runs are unchanged, or take the earlier 20 s, and are now asserted for all. |
| The calm phase | As strict | The deadline and the test of being settled are the same. Only a pause beyond the deadline is gone. It also deletes snapshots first, as daemons require. |
| The tripwire spares flushes on a terse array | Follows the hosts' behaviour | They flush there as on an array with no FUA, which had the same excuse. |
| The simulation's checkers and referee, and `regression_seeds.txt` | Unchanged | The old seeds are other runs, as after any change to the core. |
| Scenarios and the workload delete snapshots before an unlink; seven seeds in eight mend | Follows a deliberate change | The simulation now has a daemon's options. The unreadable record still meets the template's last close. |
| `looks.cc` holds back a write's time | As strict | It restores the race that a new time would give away. |
| `migration_without_locks.cc`, `test_neighbours_without_locks.py`, `test_stopped_socket_guests.py`, `test_ticket_commands.py`, `test_stale_guests.py` | Follows a deliberate change | Outsiders are refused beside a guest, and a running guest's ticket needs its process. |
| Mutations `region_has_one_owner`, `unknown_lease_admits_no_writer`, `crumbs_are_gathered_at_a_pace`, and those in `test_export_guards.py` | As strict | Each guard must still turn a test red. |
| Mutation `uncounted_space_is_unknown` | Follows a deliberate change | P10 has passed to `uncounted_slots_say_so`. |
| Mutations of pairs, `older_host_sees_a_source_go_on`, `handoff_name_is_adopted`, `joiner_reads_events`; scenarios with a feature off | Rightly deleted | Their code is gone. `mixed_versions.cc` still refuses a host that lacks a feature. |
| `test_late_hosts.py`, `test_drain_of_an_older_host.py`, `test_known_rollbacks.py`, and older builds' cases in the tests of reloads, holds, definitions, repairs and known issues | Rightly deleted | Each needed one of those builds, or a feature that is now part of the format. |
| `test_dropped_definitions.py`, the older daemon in `test_digests.py`, and the known issues that were cured | As strict | Each has a successor that must pass. |
| Upgrades in place, the hook's upgrade and a refused upgrade start from ed8c2640 | Follows a deliberate change | It is the only release that runs beside this one. |
| `receive --force` in the tests | Follows a deliberate change | It matters only for a full stream onto an existing file, whose refusal has its own test. |
| `test_libvirt.py` waits for the hook's note | As strict | The manual refuses an earlier save, and no check changed. |
| `test_qualify_command.py` allows one read | Follows a deliberate change | It pins that read, and allows no write. |
| Nine word budgets rose | Follows a deliberate change | They are looser by 20 to 250 words each. They judge no behaviour. |
| The simulated array | No kinder | Every new habit is off by default, and is a further fault or limit. |
| The gate | Divided by kind | `need()` is called by what starts the slow thing, and `campaign` marks only what `docs/testing.md` names. Nothing looks at failures or retries. |
| Proof for L370, a later guest's XML | **Refuted** | The two saves are not alike: the hook reads the file, whose header keeps the first XML's length. `bugs/restore-with-a-later-xml.md` has a design that refuses all but one in 4,096, with no record outside the save. It is unbuilt, not incurable. |
| Proof for L170, a disk plugged in just before a death | **Refuted for two of its three cases** | It rests on the disk's requests passing no daemon. Those for a copy of the LUN, or for a volume that the recovering host has not mounted, pass one on the dying host. That could have the VM's record marked before it answers. For other storage it stands. |
| Proof for L375, `loadvm` with no driver | Stands | With a `savevm` in both histories, no difference was found. A refusal could narrow it: a host can see whether QEMU has a qcow2 file open that holds saved memory. |
