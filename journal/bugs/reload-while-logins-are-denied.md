# A reload ended every guest while the array denied new logins

Fixed. Found by an independent test of clients.

**How it showed.** The array's secret or list of initiators had changed, which leaves present sessions alone. `atsfs restart` passed its check, the next daemon was denied, and after the stale window every open file gave `EIO`.

**Cause.** With unchanged settings the check did log in, but heeded only a lack of digests. It took a denial for an array that is away.

**Fix.** A denial refuses the restart too. The login is now also tried where no digests are needed. `--force` skips it.

**What failed.** Heeding the error's code alone changed nothing, since the initiator reports a denial as "not ready", so that it is tried again. Then every refusal counted as a denial, also that of a target that is only out of service; a test of reloads caught that.

**Cost.** One login more for a host with `--allow-no-digests`.

**Test.** `test_a_restart_is_refused_while_the_array_denies_the_same_login`. Without the fix, the check exits with 0.
