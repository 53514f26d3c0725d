# A paused domain was not recovered after a dump of its memory

Fixed. An independent test of clients found it.

**How it showed.** After its host's death, `atsfs vm recover` called it stopped.

**Cause.** A dump is a migration to a file, after which a paused QEMU keeps no lock. That release passed for its end.

**Fix.** The kept XML gets the guest's ticket, as for a paused arrival. A domain whose host dies in the second before that still counts as stopped.

**Cost.** None.

**Test.** `tests/guests/test_recovery_after_a_dump.py`.
