# A second `format` skipped the checks on an array that the first had called unfit

Fixed. Found by the review of c8361e0.

**How it showed.** A host that kept trying to mount left its key on the LUN. The next `format` ran no check, and succeeded without
a word.

**Cause.** Any key of atsfs was taken for a volume that had passed when it was made. So was a volume with timed fencing, whose
reservations were never tested, and one that was copied from another array.

**Fix.** If the checks cannot run, `format` goes on only over an intact volume that needed as much of this LUN, and says that it
tested nothing. Otherwise it asks for `--skip-qualify`. A volume does not record that it was made with `--skip-qualify`: whoever
gave that has vouched for the LUN. Nor does anything tell a copy of a volume with timed fencing from its original.

**Test.** `test_a_key_on_a_blank_lun_does_not_stand_in_for_the_checks` and
`test_a_volume_stands_in_only_for_the_checks_that_it_needed`. Without the fix no format is refused for that.

**Cost.** Those formats need `--skip-qualify`, and so a verdict has to be recorded by hand.

**Attacks.** The first case was run again, and is gone. Both tests fail with the programs of c8361e0.
