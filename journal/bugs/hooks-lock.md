# Any user could hold the libvirt hook's lock

Broken: no user harms another. Fixed. Found by the review of c8361e0.

**How it showed.** By reading. The watcher would give up in silence, and resume no domain.

**Cause.** The file had the default mode.

**Fix.** It is made with mode 0600, under a new name, since a user may have the old one open.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_user_cannot_open_the_hooks_lock` finds it readable without the
fix.

**Cost.** After an upgrade the old watcher may run beside a new one.

**Attacks.** By reading only: nobody but root can make or open the new file. The test fails with the earlier hook.
