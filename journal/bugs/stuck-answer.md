# An answer that waits for a locked page keeps the daemon from ending, and others from writing

Broken: guests go on through a restart, and P12. Open, in part. Found by a tester.

**How it showed.** After one read into [a locked page](locked-page.md), a restart left the host with no daemon, and calls hung.
With 19,000 more reads behind it, another user's write had no answer.

**Cause.** The thread that answers cannot be killed, so its process keeps its locks and cannot be waited for. The requests behind
it keep their room in the backlog.

**Fix.** `atsfs restart` refuses once an answer has waited for 5 s, and names the user. A crash, a bare signal and a read just
before the restart still do it. A table of descriptors for each thread would free the locks, but the process would still not end
for systemd: the answers would have to be sent by another process. Nothing has been tried for the backlog.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_restart_is_refused_while_an_answer_waits_for_a_locked_page` sees no
refusal without the fix. In `tests/known/test_known_tenants.py`, `test_a_daemon_can_end_in_spite_of_a_read_into_a_locked_page` and
`test_many_reads_behind_a_locked_page_hold_up_no_other_users_write` are expected to fail.

**Cost.** Such a user can put off an upgrade until their mount is ended.

**Attacks.** The test of the refused restart was run again, and passes. Otherwise the change was only read.
