# The tests that changed with peers' reads, waiting writes and resizes

By someone who wrote none of it. No seed was changed, and one limit was. The 13 new cases on real processes pass on the new
programs, and 12 fail on the old for the reasons that they give. The unit tests were read, and not run.

| Test | Verdict |
|---|---|
| `WriteWaitsForSpaceUntilQemuNeedsAnAnswer`, now two | Needed, and stricter. Its second half required the bug: an error at a stop. The first is kept word for word. The new half still requires that the stop is answered, and also that each write is made once, that the slot is logged and that the ring is settled. |
| `test_a_write_that_waits_for_space_outlasts_a_stop_of_its_guest` | Stricter than the known issue that it was. It adds two kinds of migration, and reads the data back. |
| `test_a_guest_is_told_of_a_resize_after_its_qemu_has_reconnected` | Not as strict. The known issue waited 8 s, and this waits 30 s for a promise of one. It still fails without the fix, since that guest is never told. But the guest hears within 0.8 s, so nothing needs the longer wait, and it should be 8 s again. |
| `test_a_closed_file_can_be_written_while_the_array_unmaps_its_trim` | New, and weak. It passed in 3 runs of 5 without the fix. |

No promise is weaker. Two statements say more than holds: that a guest is told of a resize
[as soon as it runs again](../bugs/resize-untold-after-a-reconnection.md), and that a change of writer alone
[only says that a view may be behind](../bugs/peer-read-gets-eagain.md).
