# A reload with another run directory ended every guest

Broken: that a reload refuses if the next daemon could not take over. Found by an independent test of the operator's tools.

**How it showed.** `run-directory` was changed in a volume's settings. The reload exited with 0, the next daemon did not serve, and the guests got errors.

**Cause.** The reload checked the URL, the secret and three more settings, but not this one. The next daemon looked for the lock and the saved state in the new place.

**Fix.** A daemon tells its run directory, and the reload refuses settings that lead to another. A daemon of 3b9bbe59 does not tell it, so the reload that replaces one is not checked.

**Test.** `test_a_reload_refuses_another_run_directory`.

**Cost.** None.
