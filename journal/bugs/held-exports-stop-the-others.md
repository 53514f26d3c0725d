# Held file exports stop the others of their thread

Broken: that one guest does not hold up another. Fixed. Found by the review of c8361e0.

**How it showed.** 450 exports under `--hold` each had a write of 1 MiB waiting, and an idle export could not be opened.

**Cause.** A thread's table had the mount's bound on memory, and all of its places went to whoever came first.

**Fix.** Only the lanes bound that memory. The table's last 1,920 places are for connections that have no request.

**Test.** `test_hundreds_of_held_exports_do_not_stop_another`, with large writes and with small ones. Without the fix
the read hangs.

**Cost.** The daemon can hold a request of 1 MiB for each of 960 exports, where a thread stopped at 424 MiB.

**Attacks.** Only read, and nothing was found.
