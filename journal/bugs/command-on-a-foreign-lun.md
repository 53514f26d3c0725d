# Commands registered on another cluster's LUN

`check` and `status` left a key there, and under some reservations never ended. Fixed. Found by the review of c8361e0.

**How it showed.** By a wrong URL, on a LUN that other software had reserved.

**Cause.** They registered without the test that `mount` makes.

**Fix.** They make that test, and so does `check --repair`. One that only reads takes no key on a LUN with no reservation.

**Test.** `test_no_command_registers_under_a_foreign_reservation` gets no refusal without the fix.

**Cost.** One more command to the array.

**Attacks.** The first case was run again, and is gone. Nothing else was tried.
