# A test of growth waited for a checkpoint by mistake

**Found by** a whole run, in which `test_a_guest_is_resumed_after_a_fence_has_undone_its_images_growth` waited 60 s for two commands to be held. The product was right.

**Cause.** The test stalled all writes, and waited for a growing write's data and for the record of its size. But that record follows the data, and so was never sent.
The second command was a background write that comes about a second after the guest's first write. If that second had passed before the stall, none came.
With a pause of 1.2 s or more at that point, only the data was held, in 5 of 5 trials.

**Fix.** The test waits for the data itself. A second case lets the data through and holds the record, which the test was meant to do.

**Test.** The same, which passes with that pause too.

**Cost.** Nine more cases.
