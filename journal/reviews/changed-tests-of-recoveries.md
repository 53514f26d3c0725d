# Changed tests of the hook, recoveries and commands

A reader who did not write these changes compared each test with what it replaced. The verdicts are model-labelled, and come from reading. None of these commits changes the simulated array.

| Commit | Test | Verdict |
|---|---|---|
| 5dd1a6b5 | `wait_until_kept` and its users | Stricter: a path in the XML's comment no longer passes for a disk. The waits for a mirror and a backup's file are unchanged. |
| 0699cc34 | `test_a_user_cannot_open_the_hooks_lock` | As strict. The function has moved. |
| 81f248e4 | `test_a_variable_waits_for_room_on_the_array` | As strict. Its write now needs room. |
| cfa537ec | `test_a_holder_that_could_not_answer_spares_a_later_shrink` | Stricter: it must pass, and checks the exit code. |
| 0054b21c | `test_an_owners_copy_keeps_the_limit_of_what_it_replaces` | Stricter. But a trial showed that an owner's `cp image new && mv -b new image` still sheds the limit. |
| 03b7c588 | `test_a_real_file_wins` | As strict. The old order is now refused, which another test shows. |
| 03b7c588 | `..._that_noted_no_digest_is_refused` | Rightly reversed: the old one asserted L270. It also checks that the file is untouched. |
| 66ef6e9c | The mutation `received_stream_needs_no_finish` | Rightly removed with its guard. Its scenario stays. |
| 66aeecb4 | `test_its_crashed_volume_and_its_streams_are_read_whole` | It compares the same bytes, but receives the second stream after the upgrade. Before it, that is now refused, which another test shows. |
| 0d0525b3 | `LibvirtJourney.settle` | Stricter: the same 120 s, and no resume by hand. One guest in 625 migrations once needed that, so it may fail now and then. |
| 3b78b656 | `test_a_killed_daemons_writes_do_not_land_after_a_restart` | As strict. A held write that lands makes a ninth place, and the last assertion is unchanged. |

3b78b656 cures only one of three places that take any write of that length for an image's. `queue_writes` can stop waiting before the eighth image is written, and `late` can count a write of the next daemon's journal. Either would fail the test at random.
