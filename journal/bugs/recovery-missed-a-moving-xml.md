# A recovery took a neighbour's disk for a stray one

Fixed. Found when `test_an_xml_with_no_stamp_is_refused_beside_a_lost_disk_of_no_domain` failed once, on a very busy machine.

**How it showed.** Two domains were recovered together, and the one whose XML had no stamp was refused. The test did not print the reason, so the cause is from reading.

**Cause.** Such a domain is refused if its host has lost a disk that no XML names. The search listed the hosts' directories only once. The neighbour's recovery then made a new one, and moved its XML there.

**Fix.** Each of three passes lists the directories anew.

**Cost.** One more pass, only when a disk seems to be a stray.

**Test.** `test_an_xml_is_found_although_a_recovery_moves_it_to_a_new_directory` forces that order, and fails without the fix.
