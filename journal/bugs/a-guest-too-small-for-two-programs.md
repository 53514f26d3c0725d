# A test's guest had no room for the upgrade

Broken: a test. Fixed. Found by `./dev test --all` on 340bdbe8.

**How it showed.** In `test_open_files_outlive_a_crash_a_restart_and_an_upgrade_but_not_a_stop`, `cp` of the program failed with `ENOSPC`.

**Cause.** The guest keeps its files in its 768 MiB of memory. The program, with its symbols, had grown from 118 to 140 MB.

**Fix.** The guest's memory follows the program's size. No assertion changed.
