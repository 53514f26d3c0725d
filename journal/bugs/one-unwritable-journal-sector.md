# One unwritable sector of a journal fenced its host (D6)

An independent test of bad sectors found it.

**Cause.** A page counted only once both copies were written.

**Fix.** After seven failures beside a written copy, the host says in its slot up to where pages may be alone, and goes on. Below that, no replay and no reader takes an older page in one copy for the journal's end. It needs the feature `lone_pages`, since older versions would. At first the slot had only a flag, so a bad stretch that held the end too stopped the takeover. An independent test found that.

**Cost.** About half a second at each lap of the ring. If the one copy is destroyed too and the host dies within two seconds, that is L20.

**Test.** `a_journal_goes_on_with_one_copy`, `a_lone_page_that_cannot_be_read_is_not_taken_for_the_end`, `test_one_unwritable_sector_of_a_journal_fails_no_write`.
