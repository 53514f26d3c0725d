# The histories judged a handoff by the wrong host

**Found by** `test_file_exports_under_random_faults`, which failed once. The product was right.

**How it showed.** "handoff must work on a full volume": a handoff from h1 to h5 got `ENOSPC`, 18 ms after the array had begun to refuse h5's writes for lack of space.

**Cause.** Some clients run that command on the successor. The record named only the guest's host, so the checker looked for a full array there.

**Fix.** The record says where the command ran, and only that host's full array excuses it.

**Test.** The story `full_array_refuses_a_handoff_only_where_it_ran`.

A second reader found that refusal in the array's own record, and the check as strict as before.

**Cost.** None is known, and none was measured.
