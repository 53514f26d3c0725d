# A reused process id tied an export to a stranger

Broken: no user harms another. Fixed. Found by the review of c8361e0.

**How it showed.** By reading. A process connects, passes the socket on and ends. Whoever gets its id could be kept from
resuming, or be ended.

**Cause.** The daemon found the guest by the id that the socket remembers, at a connection and again at a restart.

**Fix.** A restart takes the guest from the export's record, and hangs up if that has ended. At a connection the socket's pidfd
shows whether its peer has ended. Linux before 6.5 has none.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_reused_process_id_ties_no_export_to_a_stranger` finds the
stranger listed as the guest without the fix.

**Cost.** A QEMU whose connecting process has ended must reconnect after a restart.

**Attacks.** Two guests on sockets went on through 279 restarts. Reading found no order of connections in which the record names
the wrong guest. Both cases of the test fail with the earlier program.
