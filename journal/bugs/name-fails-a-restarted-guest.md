# A dead source's name failed a guest on a third host

A guest booted with a failing disk. **Fixed.** Found by the review of c8361e0.

**How it showed.** A host died during a migration without locks, and its guest was started on a third. Its first write waited for the takeover, and then got EBUSY.

**Cause.** A new guest outwaited a silent host, but not a name.

**Fix.** A system emulator's first write outwaits a name too, if its source has been taken over. Under any other name the guest may still be running. Other programs are refused after 2 s as before, and so is any guest once another host writes.

**Test.** `test_a_dead_sources_name_does_not_fail_a_guest_on_a_third_host`, and `a_guest_that_is_started_on_a_third_host_outwaits_a_dead_sources_name`.

**Cost.** That write can take a minute.

**Attacks.** A linked clone was started on another host after its own had died, and migrated three times, with locks and
without. It kept its disk. A death during the copying was tried only by the tests.
