# The tests that changed with the note of the settings and mended journal pages

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `test_a_stalled_qualify_spares_a_volume_that_is_made_by_force` | Accepted for what it now shows, but **its fault is milder**. It held a write in the fabric until the format had ended, and now holds the reply. No wait can outlast the old fault, which has joined the known issue of timed fencing; that issue's test has no `qualify` in it. The new limit on time is a lower one, so noise cannot break it. |
| `test_a_restored_superblock_keeps_the_later_deadlines` | Stricter: it is now an ordinary test, and also reads sector 0. It and its neighbours look only at the exit code of `check`, and so missed a warning that the note caused. |
| `test_nor_is_one_that_an_older_atsfs_has_made` | Stricter: an ordinary test, with a second size, and it demands the reason for the refusal. |
| `test_the_loss_of_a_journals_last_page_is_not_silent` | Accepted. It demands the data, where an error would have done. Its fault now hits only the journals, and not all metadata. It fails with the programs from before the fix, and passed 6 runs of 6. What stays open is `LastJournalPage.IsStillLostInSilenceIfBothCopiesAreDestroyed`. |
| The scenario `a_journal_that_is_misread_leads_into_no_reused_block` | Accepted, by reading. It destroys the pages that it had damaged, or they would be mended and the rule not reached. Its checks are unchanged. |
| `test_a_restart_resets_the_lun_if_an_observer_took_the_old_key` | Accepted. It needs `--this-host` to replace the key, and its assertions are unchanged. |
| `test_nor_does_a_command_that_writes` | Stricter: an ordinary test, which also demands that `evict` fails. |

No promise became weaker. Two things became harder for an operator, and both are recorded: a command that writes on a kernel device must know the host's name after a crash,
and no daemon starts by a restored superblock that has lost a setting.
