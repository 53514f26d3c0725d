# A repeated `unprotect` undid a later `protect`

**Found by.** An independent check of recorded requests.

**How it showed.** After a crash of the daemon, a protected template could be deleted.

**Cause.** The repetition was carried out like a first attempt.

**Fix.** A repetition succeeds if the file is as asked, and fails otherwise. The lease's version could not serve as an aim, since a crash moves it too. `quota` and `limit` had the same fault, and now follow the same rule.

**Cost.** A command that a crash cuts off before its effect must be run again.

**Test.** `test_a_repeated_unprotect_spares_a_later_protection` and `test_a_setting_that_has_lost_its_answer_spares_a_later_one`.
