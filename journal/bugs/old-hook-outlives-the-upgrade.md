# The old hook outlived an upgrade

Found by an independent test of rolling upgrades.

**How it showed.** After an upgrade from 3b9bbe59 under a running VM, a VM that arrived later was not recovered, and the hook ended the wrong one. Both bugs had been fixed.

**Cause.** The hook leaves two processes behind, which live while any domain runs, and each new one gave way to them. The restarter's unit was not restarted either.

**Fix.** A task's holder writes a digest of the hook's code into its lock. A newcomer ends a holder that has another, or none. The package starts both tasks at an upgrade that changes that code, and restarts the restarter.

**Cost.** The old tasks go on for four seconds. Between the package's upgrade and the daemon's reload, that host recovers no VM.

**Test.** `tests/guests/test_upgraded_hook.py`.
