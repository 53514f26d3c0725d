# `check` did not read the table of former hosts (D310)

An independent test of initiator names found it.

**Cause.** Only a joiner read that table.

**Fix.** `check` warns of a bad page, and a repair on a mountpoint mends it. As with a bad page of events it exits with 0, since each record has a copy.

**Cost.** One read.

**Test.** `test_check_reports_a_bad_page_of_former_hosts_or_of_events_and_a_repair_mends_it`.
