# A repair beside a live host said that its key was gone

Fixed. Found when `test_repair_shows_its_plan_and_then_repairs` failed once, on a very busy machine.

**How it showed.** `atsfs check --repair` on a mounted LUN failed with "this host's reservation key is gone", and did not name the host. It changed nothing.

**Cause.** It checks the whole volume before it looks for heartbeats. A host removes a key that no slot has named for two graces, and the check took longer.

**Fix.** It notes a mounted host first, and names that if its key goes before it has a plan.

**What failed.** Moving the look for heartbeats to the start of the repair, since the check comes earlier still.

**Cost.** One more reading of the slots.

**Test.** `test_a_repair_names_the_live_host_that_has_removed_its_key` stalls that check. Without the fix it gets the same message.
