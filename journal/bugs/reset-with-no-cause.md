# Resets were sent again when nobody needed them

A delay (P9). Fixed, in two steps. Found by seeds 534013040 and 1534006393, in a campaign of new seeds,
and by seed 54 with `--check-in-use`, once a change to `check` had shifted it.

**How it showed.** The referee found a reset that neither a fault on its sender's paths nor a takeover's allowance explains.

**Cause.** A slow abort holds a reset up. Another host's reset then ends its session, and it was sent again without asking whether it was still wanted.

**Fix.** A takeover's reset asks again first. That mends the two seeds, and not seed 54, where hosts that have no takeover under way still send resets every few seconds.
By reading, those are for sessions of their own, which the same notices have ended. We have tried nothing more.

**Test.** The two seeds are in `regression_seeds.txt`, and are red without the fix. Seed 54 has left `test_check_raises_no_false_alarm_under_faults`, which has 201 in its place,
for `test_nor_do_resets_keep_each_other_going_while_an_abort_is_slow`. That is expected to fail, for this reason alone.

**Cost.** One read of a slot before a reset is repeated.

**Attacks.** The two seeds pass, and seed 54 still fails. The rest was only read, and showed no drain without an answered reset and no new hang.
Nothing was run on real processes or a kernel path. See [the review](../reviews/changed-tests.md#verdicts-on-the-tests-that-changed-with-repeated-resets-and-wiped-rings).

## While an abort is slow

Seed 3533728 without workers had an abort of two minutes beside two takeovers. Each reset waited for it. The board's leader was taken for dead after 5 s of
silence, so each takeover sent a reset of its own at each try: eight in 100 s.

A leader that has heard the notice of its reset, and has no reply yet, now renews its post every 2 s. It stops after 30 s, since the reply may have been
forgotten. A renewal has the same number, so it proves nothing, and an older version reads it as it should. Three takeovers beside an abort of 20 s
cost one reset, and three without this (`a_slow_reset_leads_to_no_other`). Both seeds are ordinary tests again. Seed 54 had ceased to fail before the change.

Followers could have waited longer by themselves after any notice. But then a leader that dies in its reset would cost them 30 s in place of 5.
