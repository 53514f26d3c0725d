# A second reading of the tests that changed after da5b94d1

Somebody who had written none of the changes read every line that was removed or altered in an existing test, checker, mutation, budget or benchmark, and in the
simulated array. The question for each was whether it is as strict as before.

No promise in `docs/reference.md` has changed. No mutation or budget of commands was removed or loosened, and no fault test has another limit, timing or seed.
The simulated array answers as it did in every test.

## Less strict

| What | Verdict |
|---|---|
| The target for reads by 16 guests on sockets, `EXPORTS_RATES` | It fell from 1.5 to 1.4 times thick's rate, with no reason on record, and the reader asked for 1.5 again. It stays: the project's new list of targets has 1.4, on an array that is now quicker for thick too. Four other targets became harder: overwrites from 1.5 to 1.7, first writes from 1.0 to 1.1, the number on a socket from 1.0 to 0.9, and clones against an overlay from 0.5 to 0.42. |
| `test_a_mount_with_neither_daemon_nor_keeper_gives_errors` | It now excuses a call that hangs, which is a real failure on Linux 6.18. The excuse is narrow: a process of that mount must have SIGKILL pending and be waiting for a page's lock. Any other hang still fails. D16 already says that the mount may hang, and its row now says on which kernel. That page names only tests that always fail. |
| `test_local_trouble.py`, the case `as_urgent_data` | It is skipped if the kernel refuses urgent data on a Unix socket, and for no other error. Nobody can send such data there, so nothing is hidden. But the case counts only on a kernel that has it. |
| The budgets of words | Raised for the changelog, and for the pages on architecture, backups, format, guests and tenants. They guard no promise. |

## Deleted

| What | Verdict |
|---|---|
| `descriptor_test.cc` | It tested the watchdog that ended a write to a full eventfd. That has gone, since only a guest's own ring proxy makes such a write. At first nothing tested a write that blocks for good. By hand, the proxy was ended 3 s after its front end had left, and the next front end was served. `test_an_interrupt_that_blocks_holds_up_only_its_own_connection` now shows that. |
| `image_queue_test.cc` | It tested only `room_for_small_requests()`, which has gone too. |

## As strict, or stricter

| What | Verdict |
|---|---|
| `a_reader_of_a_snapshot_follows_pages_that_the_collector_has_moved` | The test was wrong, not the product. It wrote zeros over the older version's block, which it took to be free. A merge downwards keeps that block and frees the other, so the test destroyed live data. It now runs both directions, and requires that the spoilt block is not the one that stays. It passed 20 seeds with 20 sheds, and fails without the guard `changed_versions_void_a_read`. |
| `a_first_clone_meets_a_fill` | Its old workload would now merge downwards. It keeps that, and adds one that fills upwards. |
| `test_an_old_save_is_refused_although_its_xml_was_replaced_by_a_later_guests` | It was a known failure, and must now pass with the right message. It draws again in the one case of 4,096 that is known to slip through, which L370 states. |
| `Host.remove()` in the lab | It forces the unmount, after killing the daemon and its keeper. So a dead mount that would hang a plain unmount no longer hangs a test's end. That hang is D16, and no test asserted on it. An orderly stop is not forced. |
| `threads_waiting_for_a_page()` | It also knows the names under which a newer kernel waits for a page's lock. |
| The rare path `queue_moved` | It names another test. A ring no longer travels from the core to a worker, so the path now means a move between workers. The former test remains. |
| The simulation's path, `execute_on_worker()` | Its assertion admits the core as a caller. That concerns who sends, and not what the array does. |
| The vhost fuzzer's `settle()` | Up to 24 turns in place of 16, and it ends after three quiet ones in place of one. |
| Three scenarios of claims that were won unawares | Their bodies moved into functions unchanged, and each has a twin with an outage. |
| `crash_points.cc`, `memory_disk.h`, `front_end.py`, `proxmox_site.py`, `extra_sessions_test.cc` | New parameters, whose defaults give the old behaviour, or a new signature. |
| `test_upgrade.py`, `saved_layouts.txt`, `records_fuzz.cc`, `format_document_test.cc`, `mending_maps.cc`, `test_benchmark.py` | They list the new features, layouts, page and scenarios, and still compare exactly. |

## Two later changes

Another reader, who had written neither, accepted both.

| What | Verdict |
|---|---|
| The simulation's limit of 300 s for a run | It counts processor time, since a starved run was said to spin. A run that blocks is now caught only by pytest's limit, which names no seed. |
| `outdates_its_save()` in `test_undone_writes.py` | It takes its ticket with `--process`. Any write now ends the other kind, so the test had passed without its guard. The other kind has a test, but none after a write that failed. |

## The polling array

`--polls` is off by default, and only the benchmark turns it on, for every subject. A polling thread takes a timer as due with no margin, so no command is served sooner than its latency.
It is quicker under load all the same, and only for a session with eight commands or more. So it does not help all subjects alike, and figures from before and after it cannot be compared.
The benchmark also counts the processor time of a server's children now, which makes atsfs look worse.
