# The fuzzer of mounts took a former host's record for a stray write

A fault of the test, which is fixed. It failed once in a whole run.

**How it showed.** `mount_fuzz` stopped at a slot's record in sector 2024, where it expected an event.

**Cause.** That sector is in the table of former hosts, which its checker did not know. Few inputs reuse a slot. Its seed is fixed, but runs with one seed still differ.

**Fix.** In that table the checker requires a slot's record, with its own address.

**Cost.** None.

**Test.** `tests/fuzz/found/mount_fuzz/former-host-is-remembered` is that input.
