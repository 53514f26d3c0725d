# A repair could lower a file's tenure

After a later loss of a slot and that lease, old records could pass for the latest. **Fixed.** Found by a reviewer.

**How it showed.** By reading. With a lease and its root page destroyed, the new lease began again at tenure 1.

**Cause.** The new tenure followed only the root page and the journals that had not been replayed.

**Fix.** It follows every page that is left in any journal.

**Test.** `Repair.GivesANewLeaseAHigherTenureThanAnyJournalHas`. It checks the tenure; the later loss was not played through.

**Cost.** None.

**Attacks.** In 60 runs of six repairs each, after random damage that included leases, roots and slots, no file had wrong data under its name.
