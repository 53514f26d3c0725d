# The tests that changed with writing through

By someone who wrote none of it, from reading [the change](../write-through.md) and attacking its programs. No build with a guard removed was run, so that each new
test fails without its fix is the author's word. No limit or seed was eased. One promise is weaker, and one guard went that was still needed.

| Test | Verdict |
|---|---|
| The referee, `Histories`, `users/guest.cc` | Stricter: a power cut excuses nothing. `tests/history/` still excuses a lost write, and so does not hold the new promise. |
| The seeds, and the nemesis's damage | Accepted. They make the same draws. |
| Those that were removed | Accepted. Their subjects are gone. |
| Seven in `resumes.cc`, four in `test_resume.py`, and those turned round in `test_export_restart.py` and the device's tests | Accepted, and stricter: the same fault, and the write must be there. |
| The four known issues in `test_writing_through.py` | Accepted. Workloads and limits are the same. |
| Those aimed at a change that awaits its flush, at a record without FUA, at a new write or at the restart record | Needed, and as strict. The one on a deferred error now counts writes, and no longer looks at the medium. |
| `test_a_clone_with_another_serial_is_refused_however_recent` | Needed. It still shows the refusal, but no longer that the clone is untouched. |
| `a_recoverer_that_cannot_flush_yields_only_after_its_writes` | Needed, but thinner. It requires two writes and sets `last_lands` at the third, so its check of P2 cannot fail. |
| `..._although_its_guest_writes`, `RemovedPath.TheSameNexusInheritsItsKey`, `ACacheThatIsSwitchedOnAsAPathComesUpIsFlushed`, the kernel's lost cache | Accepted. |
| The mutations with a new run, and `old_copy_voids_nothing` with twelve seeds for one | Accepted. The old scenarios stay. |
| `test_old_run_directory.py`: the wait for two heartbeats | Needed. A younger copy differs in nothing that matters. |
| `test_with_no_keeper_only_the_spare_vouches_for_the_run_directory`, now turned round | **Not as strict.** With no witness an old directory is believed, and then hides a rollback of the LUN from a guest. No test shows that loss. |
| The mutation `heartbeat_waits_for_no_flush` | **Wrongly removed.** A flush can be slow with no resend, and one failed heartbeat then costs its host. The scenario passes because its flushes are quick. |

The seven guards whose code stays:

| Guard | Verdict |
|---|---|
| `flush_between_page_copies`, `flush_after_page_copies` | Accepted. Each copy is durable before the next step. |
| `failed_zeroing_is_flushed` | Accepted. Those blocks stay dirty, and are zeroed again. |
| `reply_needs_the_same_loan` | Accepted. A good reply to a write with FUA is true under any loan. |
| `joiner_spares_a_peers_journal` | Accepted. It still spares the guests of an older host, which compares its journal. |
| `release_flushes_every_write` | Should have a test, by reading. A failed write may be in the cache, the next holder may change part of that page without knowing, and a power cut would then ruin it. |
| `resume_checks_losses` | Thinner. The unit test holds only `judge()`: no test now has a resume refused because the LUN may have gone back, so `doubted_before` is unheld. By hand, six such resumes were refused, two of them for that doubt. |

## What followed

By the one who mended these, so it awaits a check of its own.

- [The heartbeat's guard](../bugs/failed-heartbeat-waits-for-a-flush.md) is back, and so is [the refusal of an undated directory](../bugs/old-directory-hides-a-rollback.md), with its tests.
- `a_recoverer_that_cannot_flush_yields_only_after_its_writes` now looks at the array as the job is given up, and also runs with two paths, of which the stuck write's goes. Without `resend_waits_for_old_copy` it breaks P2.
- `no_guest_is_resumed_once_the_lun_may_have_gone_back` holds `doubted_before`, across a further takeover too.
- `a_failed_write_takes_no_small_one_of_the_next_holder_with_it` holds `release_flushes_every_write`, but only by its flush. No run lost data without it: a release flushes as it marks the file clean, and so does the next holder's first change.
