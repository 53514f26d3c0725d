# The folders of names kept a wrong mode

An independent hunt for flaky tests met it in a whole run.

**Cause.** The daemon gave a mode only to a folder that it made.

**Fix.** It sets 0700 each time.

**Test.** `test_a_daemon_closes_folders_of_names_that_were_left_open` in `tests/storage/test_taking_a_name.py`.

**Cost.** None is known, and none was measured.
